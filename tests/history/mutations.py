"""Plants violations in a recorded history, to show that the checker finds them."""

import copy
from collections import Counter
from collections.abc import Callable, Iterator

from checker import History, check_history, collect_streams
from history import Record


def find_undetected_mutations(history: History) -> Iterator[str]:
    """Yields each kind of violation that the checker does not report after the matching change."""
    streams = collect_streams(history)
    results = history.files["reader-export"]
    name = next(name for name, s in streams.items() if name.startswith("pylight") and not s.is_interrupted)
    first, second = [index for index, result in enumerate(results) if result["stream"] == name][1:3]
    labeled = next(index for index, result in enumerate(results) if result["markers"])
    # This precedes the first fault.
    query_start_time = streams[name].accept_times[0] + 0.001
    query = {"stream": name, "method": "stream", "start_time": query_start_time, "time": query_start_time, "status": 0}
    query |= {
        "is_subsequence": True,
        "end_offset": 1,
        "first_absent_offset": None,
        "first_unnamed_offset": None,
        "reasons": [],
        "problems": [],
    }
    mutations: dict[str, tuple[str, Callable[[list[Record]], object]]] = {
        "P1-missing": ("reader-export", lambda records: records.pop(first)),
        "P2-gap": ("reader-export", lambda records: records.pop(first)),
        "P2-duplicate": ("reader-export", lambda records: records.append(records[first])),
        "P2-order": ("reader-export", lambda records: records.insert(second, records.pop(first))),
        "P2-content": ("reader-export", lambda records: records[first].update(digest=1)),
        "P5-buffers": ("buffers", lambda records: records[0].update(peak_bytes=records[0]["limit_bytes"] + 1)),
        "wrong-rules": ("reader-export", lambda records: records[labeled].update(markers=[-1, 0])),
        "wrong-indicator-set": ("reader-export", lambda records: records[labeled].update(variants=0)),
        "packets-wrong": ("packets", lambda records: records.append(query | {"is_subsequence": False})),
        "packets-never-sent": ("packets", lambda records: records.append(query | {"end_offset": 2**40})),
        "packets-missing": ("packets", lambda records: records.append(query | {"first_absent_offset": 24})),
        "packets-false-alarm": ("packets", lambda records: records.append(query | {"status": 11})),
        "packets-silently-incomplete": (
            "packets",
            lambda records: records.append(query | {"first_unnamed_offset": 24}),
        ),
    }

    def count_violations(checked: History) -> Counter[str]:
        return Counter(violation.kind for violation in check_history(checked)[0])

    baseline = count_violations(history)
    for kind, (file_name, mutate) in mutations.items():
        files = copy.copy(history.files)
        files[file_name] = [dict(record) for record in files[file_name]]
        mutate(files[file_name])
        if count_violations(history._replace(files=files))[kind] <= baseline[kind]:
            yield kind
