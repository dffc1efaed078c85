#pragma once

#include <cstddef>
#include <optional>

// Controls jemalloc, whose defaults are in cmake/allocator_options.cpp. Only the release build's programs have it.
namespace eagerpipe {

/// The bytes that are allocated and not yet freed, with the threads' caches. Empty without jemalloc.
std::optional<size_t> get_allocated_heap_bytes();

/// Makes an idle process return its freed pages to the kernel too. Otherwise only later allocations trigger that.
void start_heap_purge_threads();

/// Stops returning freed pages to the kernel, because one huge page fault can stop a thread for milliseconds on a
/// virtual machine. Call it before other threads start.
void retain_freed_heap_pages();

/// Writes and frees `size` bytes of this thread's heap, so that later allocations cause no page faults. Requires
/// retain_freed_heap_pages().
void preallocate_heap(size_t size);

}  // namespace eagerpipe
