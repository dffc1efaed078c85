"""Locks that `os.fork` waits for. A child has no other thread, so it must not inherit what one of them holds."""

import os
import threading
import time
import weakref
from collections.abc import Callable

_registry_lock = threading.RLock()
_locks: "weakref.WeakSet[threading.RLock]" = weakref.WeakSet()
_held_locks: "list[threading.RLock]" = []
# The native ids of the threads of start_thread whose function has returned.
_exiting_thread_ids: list[int] = []
# Bounds the wait for them, because another thread can get such an id.
_THREAD_EXIT_TIMEOUT_S = 2.0


def create_fork_lock() -> "threading.RLock":
    """Its holder must not block, or take or create another such lock."""
    lock = threading.RLock()
    with _registry_lock:
        _locks.add(lock)
    return lock


def start_thread(function: Callable[[], None]) -> None:
    """Starts a daemon thread. A fork waits for its exit once that has begun, because OpenSSL takes a lock there."""

    def run() -> None:
        try:
            function()
        finally:
            _remove_exited_threads()
            with _registry_lock:
                _exiting_thread_ids.append(threading.get_native_id())

    threading.Thread(target=run, daemon=True).start()


def _remove_exited_threads() -> None:
    # Each system call releases the GIL, so with the lock, hundreds of reconnecting taps would queue for seconds.
    exited_ids = {tid for tid in _exiting_thread_ids.copy() if not os.path.exists(f"/proc/self/task/{tid}")}
    with _registry_lock:
        _exiting_thread_ids[:] = [tid for tid in _exiting_thread_ids if tid not in exited_ids]


def _acquire_locks() -> None:
    _registry_lock.acquire()
    deadline = time.monotonic() + _THREAD_EXIT_TIMEOUT_S
    while _exiting_thread_ids and time.monotonic() < deadline:
        time.sleep(0.001)
        _remove_exited_threads()
    for lock in list(_locks):
        lock.acquire()
        _held_locks.append(lock)


def _release_locks() -> None:
    while _held_locks:
        _held_locks.pop().release()
    _registry_lock.release()


os.register_at_fork(before=_acquire_locks, after_in_parent=_release_locks, after_in_child=_release_locks)
