#include "pipeline/plugin_loader.h"

#include <algorithm>
#include <cstring>
#include <fstream>
#include <map>
#include <mutex>
#include <sstream>
#include <stdexcept>

#include <dlfcn.h>
#include <elf.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

namespace eagerpipe {
namespace {

constexpr int kOpenFlags = RTLD_NOW | RTLD_LOCAL;

/// Returns zeros beyond the end of `image`. The dynamic linker then says what is wrong with the file.
template <class Entry>
Entry read_entry(const std::string& image, uint64_t offset) {
  Entry entry{};
  if (offset <= image.size() && sizeof entry <= image.size() - offset) {
    std::memcpy(&entry, &image[offset], sizeof entry);
  }
  return entry;
}

/// Changes the binding of each STB_GNU_UNIQUE symbol of a shared library to STB_WEAK. Returns whether there was one.
bool weaken_unique_symbols(std::string& image) {
  bool has_unique_symbol = false;
  const auto header = read_entry<Elf64_Ehdr>(image, 0);
  for (size_t index = 0; image.starts_with(ELFMAG) && index < header.e_shnum; ++index) {
    const auto section = read_entry<Elf64_Shdr>(image, header.e_shoff + index * sizeof(Elf64_Shdr));
    const uint64_t end =
        section.sh_type == SHT_DYNSYM ? std::min(section.sh_offset + section.sh_size, image.size()) : 0;
    for (uint64_t offset = section.sh_offset; offset < end; offset += sizeof(Elf64_Sym)) {
      auto symbol = read_entry<Elf64_Sym>(image, offset);
      if (ELF64_ST_BIND(symbol.st_info) == STB_GNU_UNIQUE) {
        symbol.st_info = ELF64_ST_INFO(STB_WEAK, ELF64_ST_TYPE(symbol.st_info));
        std::memcpy(&image[offset], &symbol, sizeof symbol);
        has_unique_symbol = true;
      }
    }
  }
  return has_unique_symbol;
}

/// GCC makes inline variables, and the static variables of inline functions and templates, STB_GNU_UNIQUE. The dynamic
/// linker binds those to the first library that had them, in spite of RTLD_LOCAL, so a plugin's new build would compute
/// with the old build's variables. This loads a copy without such symbols. Like dlopen, it returns null on failure.
void* open_private_library(const std::string& path) {
  std::ostringstream content;
  content << std::ifstream(path, std::ios::binary).rdbuf();
  std::string image = std::move(content).str();
  if (!weaken_unique_symbols(image)) {
    return dlopen(path.c_str(), kOpenFlags);
  }
  const int descriptor = memfd_create("plugin", MFD_CLOEXEC);
  const std::string copy_path = fmt::format("/proc/self/fd/{}", descriptor);
  std::ofstream(copy_path, std::ios::binary) << image;
  void* library = dlopen(copy_path.c_str(), kOpenFlags);
  // The copy cannot find a dependency through $ORIGIN, but it uses one that the original has loaded.
  if (library == nullptr && dlopen(path.c_str(), kOpenFlags) != nullptr) {
    library = dlopen(copy_path.c_str(), kOpenFlags);
  }
  // The dynamic linker identifies a library by its path, so the number of a loaded one's descriptor is never reused.
  if (library == nullptr) {
    close(descriptor);
  }
  return library;
}

Plugin open_plugin(const std::string& path, bool is_first) {
  void* const library = is_first ? dlopen(path.c_str(), kOpenFlags) : open_private_library(path);
  if (library == nullptr) {
    throw std::invalid_argument(fmt::format("cannot load the plugin {}: {}", path, dlerror()));
  }
  const auto* const descriptor = static_cast<const PluginDescriptor*>(dlsym(library, "eagerpipe_plugin"));
  if (descriptor == nullptr) {
    throw std::invalid_argument(fmt::format("{} is not a plugin: it lacks EAGERPIPE_DEFINE_PLUGIN", path));
  }
  if (descriptor->api_version != kPluginApiVersion) {
    throw std::invalid_argument(fmt::format("the plugin {} was built for API version {}; rebuild it for version {}",
                                            path, descriptor->api_version, kPluginApiVersion));
  }
  const auto* const need = static_cast<const PayloadNeed*>(dlsym(library, "eagerpipe_payload_need"));
  return {descriptor->create_stage, need != nullptr ? std::optional(*need) : std::nullopt};
}

}  // namespace

Plugin load_plugin(const std::string& path) {
  static std::mutex mutex;
  static std::map<std::string, Plugin> plugins;
  const std::lock_guard lock(mutex);
  auto entry = plugins.find(path);
  if (entry == plugins.end()) {
    entry = plugins.emplace(path, open_plugin(path, plugins.empty())).first;
  }
  return entry->second;
}

}  // namespace eagerpipe
