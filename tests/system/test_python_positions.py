"""The cursors of the Python client hold its positions after every result."""

import random

from eagerpipe.positions import PartitionPositions


def add_result(positions: PartitionPositions, stream_number: int, sequence: int, is_last: bool = False) -> bool:
    """Returns whether the result is new. The origins are consecutive, and wrap."""
    origin_id = (stream_number - 20) % 2**64
    return positions.add_result(8 * stream_number, origin_id, sequence, (sequence + 1, 0), is_last) is not None


def test_restarted_reader_recognizes_exactly_the_earlier_results():
    generator, cursors = random.Random(0), {}
    positions = PartitionPositions(3, cursors, True)
    next_sequences = dict.fromkeys(range(1, 11), 0)
    read_results = []
    for index in range(1, 600):
        number = generator.choice(list(next_sequences))
        sequence, is_last = next_sequences[number], generator.random() < 0.2
        restarted = PartitionPositions(3, dict(cursors), True)
        assert not any(add_result(restarted, *result) for result in read_results)
        assert add_result(restarted, number, sequence)
        assert add_result(positions, number, sequence, is_last)
        positions.advance_cursor(index, 0)
        read_results.append((number, sequence))
        next_sequences[number] += 1
        if is_last:
            next_sequences[max(max(read_results)[0], *next_sequences) + 1] = 0
            del next_sequences[number]


def test_substitute_end_hides_no_result_of_later_disks():
    positions = PartitionPositions(0, {}, True)
    assert positions.add_result(8, 5 + 2**62, 1, (2, 0), True) is not None
    assert positions.add_result(8, 5, 1, (2, 0), True) is not None
    assert positions.add_result(8, 5 + 2**62, 1, (2, 0), True) is None


def test_other_entries_between_results_displace_no_skipped_range():
    cursors = {0: 5}
    positions = PartitionPositions(0, cursors, True)
    for index in range(1_000_001, 30_000_000, 3_000_000):
        positions.advance_cursor(index, 1_000_000)
    restarted = PartitionPositions(0, cursors, True)
    assert [restarted.has_index(index) for index in (5, 6, 2_000_000)] == [True, False, True]


def test_result_from_before_many_concurrent_streams_is_recognized():
    cursors, numbers = {}, range(21, 620)
    positions = PartitionPositions(0, cursors, True)
    for number in numbers:
        add_result(positions, number, 0, is_last=number % 2 == 1)
        positions.advance_cursor(number, 0)
    for number in numbers[1::2]:
        add_result(positions, number, 1, is_last=True)
        positions.advance_cursor(1000 + number, 0)
        if number % 50 == 0:
            positions = PartitionPositions(0, cursors, True)
            assert not any(add_result(positions, earlier_number, 0) for earlier_number in numbers)
    assert len(cursors) < 10


def test_result_from_before_many_idle_streams_is_recognized():
    """The streams with even numbers are open and have no result."""
    cursors, numbers = {}, range(21, 620)
    positions = PartitionPositions(0, cursors, True)
    for number in numbers[::2]:
        add_result(positions, number, 0, is_last=True)
        positions.advance_cursor(number, 0)
    # A reader must also store the ranges that it has only loaded.
    PartitionPositions(0, cursors, True).advance_cursor(1000, 0)
    restarted = PartitionPositions(0, cursors, True)
    assert [add_result(restarted, number, 0) for number in numbers] == [number % 2 == 0 for number in numbers]
