"""Checks `packets` on every flow of the public capture corpus, which is not part of the repository."""

import os
import shutil
from collections import Counter
from collections.abc import Callable

import pytest
from capture_records import read_records
from conftest import Cluster
from packet_queries import (
    check_flow_records,
    count_tshark_packets,
    create_config,
    fetch_records,
    make_alert,
    query_packets,
    select_events,
)
from public_captures import PUBLIC_CAPTURES, skip_without_corpus

# A query for each flow of the corpus takes minutes, so by default a few flows of each capture get their own.
MAX_FLOW_COUNT = None if os.environ.get("EAGERPIPE_QUERY_ALL_FLOWS") else 3

pytestmark = skip_without_corpus


@pytest.mark.parametrize(("chunk_bytes", "lane_count"), [(3000, 1), (4_000_000, 1), (50_000, 3)])
def test_each_flow_has_its_original_records(
    start_cluster: Callable[..., Cluster], chunk_bytes: int, lane_count: int
) -> None:
    cluster = start_cluster(create_config())
    cluster.run("send", "--chunk-bytes", chunk_bytes, "--lanes", lane_count, *PUBLIC_CAPTURES)
    all_events = cluster.read_results(len(PUBLIC_CAPTURES))
    if shutil.which("tshark"):
        answer = query_packets(cluster)
        assert count_tshark_packets(answer.capture) == len(answer.records)
    for capture in PUBLIC_CAPTURES:
        original = read_records(capture.read_bytes())
        whole = query_packets(cluster, "--stream", capture.name)
        assert (whole.exit_code, whole.records) == (0, list(original.values())), capture.name

        events = [event for event in all_events if event["stream_name"] == capture.name and "flow_id" in event]
        flows = select_events(events, "flow")
        all_records = fetch_records(cluster, events=flows)
        assert len(all_records) == sum(flow["flow"]["pkts_toserver"] + flow["flow"]["pkts_toclient"] for flow in flows)
        assert fetch_records(cluster, events=map(make_alert, flows)) == all_records, capture.name
        remaining_records = Counter(all_records)
        for flow in flows[:MAX_FLOW_COUNT]:
            records = fetch_records(cluster, events=[flow])
            check_flow_records(flow, records, original)
            remaining_records.subtract(records)
            others = [event for event in events if event["flow_id"] == flow["flow_id"] and event is not flow]
            for event in [make_alert(flow), *others[-1:]]:
                assert fetch_records(cluster, events=[event]) == records, event
        assert min(remaining_records.values(), default=0) >= 0, f"flows of {capture.name} share a record"
