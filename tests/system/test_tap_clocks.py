"""Live senders whose clocks differ from the tap's."""

import time
from contextlib import suppress

import pytest
from conftest import wait_until
from numbered_packets import PCAP_HEADER, build_record, wait_for_query
from stream_results import SMALL_CLUSTER
from test_tap_connections import open_connection, start_listener


def test_sender_that_has_caught_up_holds_no_other_back(start_cluster):
    cluster = start_cluster(SMALL_CLUSTER)
    start_listener(cluster)
    with open_connection(cluster) as first, open_connection(cluster) as second:
        first.sendall(PCAP_HEADER + build_record("backlog", int(time.time()) - 3600))
        wait_for_query(cluster, "backlog")
        first.sendall(build_record("live", int(time.time())))
        second.sendall(PCAP_HEADER + build_record("ahead", int(time.time()) + 600))

        def send_and_find_query() -> bool:
            first.sendall(build_record("live", int(time.time())))
            return "ahead" in cluster.run("results").stdout

        wait_until(send_and_find_query, "the second sender has a result", 30)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a slow clock looks like a backlog")
def test_signal_stops_a_live_sender_with_a_slow_clock(start_cluster):
    cluster = start_cluster(SMALL_CLUSTER)
    tap = start_listener(cluster)
    with open_connection(cluster) as connection:
        connection.sendall(PCAP_HEADER + build_record("first", int(time.time()) - 600))
        wait_for_query(cluster, "first")
        tap.terminate()
        with suppress(ConnectionError):
            for _ in range(50):
                connection.sendall(build_record("live", int(time.time()) - 600))
                time.sleep(0.1)
        assert tap.poll() == 0
