#include "base/heap.h"

#include <string>
#include <system_error>
#include <vector>

#include <fmt/format.h>
#include <sys/types.h>

#include "eagerpipe/bytes.h"

/// Null in a program that is not linked with jemalloc.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size, void* new_value,
                                     size_t new_size);

namespace eagerpipe {
namespace {

void check_mallctl_result(int error_number, const std::string& name) {
  if (error_number != 0) {
    throw std::system_error(error_number, std::generic_category(), "mallctl " + name);
  }
}

template <typename Value>
Value read_allocator_value(const std::string& name) {
  Value value{};
  size_t size = sizeof value;
  check_mallctl_result(mallctl(name.c_str(), &value, &size, nullptr, 0), name);
  return value;
}

template <typename Value>
void write_allocator_value(const std::string& name, Value value) {
  check_mallctl_result(mallctl(name.c_str(), nullptr, nullptr, &value, sizeof value), name);
}

void refresh_allocator_statistics() {
  write_allocator_value<uint64_t>("epoch", 1);
}

}  // namespace

std::optional<size_t> get_allocated_heap_bytes() {
  if (mallctl == nullptr) {
    return std::nullopt;
  }
  refresh_allocator_statistics();
  return read_allocator_value<size_t>("stats.allocated");
}

void start_heap_purge_threads() {
  if (mallctl != nullptr) {
    write_allocator_value("background_thread", true);
  }
}

void retain_freed_heap_pages() {
  if (mallctl == nullptr) {
    return;
  }
  constexpr ssize_t kNoDecay = -1;
  // This default applies only to the arenas that are created later.
  write_allocator_value("arenas.dirty_decay_ms", kNoDecay);
  refresh_allocator_statistics();
  for (unsigned arena = 0; arena < read_allocator_value<unsigned>("arenas.narenas"); ++arena) {
    if (read_allocator_value<bool>(fmt::format("arena.{}.initialized", arena))) {
      write_allocator_value(fmt::format("arena.{}.dirty_decay_ms", arena), kNoDecay);
    }
  }
}

void preallocate_heap(size_t size) {
  constexpr size_t kBlockBytes = 1U << 20;
  const std::vector<Bytes> blocks(size / kBlockBytes, Bytes(kBlockBytes));
}

}  // namespace eagerpipe
