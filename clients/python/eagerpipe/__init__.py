"""Sends packet captures to an eagerpipe cluster and reads its results."""

from .cluster import Cluster
from .consumer import MissingResults, Result, read_results
from .encoding import Error
from .tap import Tap, send_file

__all__ = ["Cluster", "Error", "MissingResults", "Result", "Tap", "read_results", "send_file"]
