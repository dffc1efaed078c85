#include "pipeline/plugin_loader.h"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <sstream>
#include <stdexcept>

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <dlfcn.h>
#include <elf.h>
#include <fmt/format.h>
#include <link.h>
#include <sys/mman.h>
#include <unistd.h>

#include "pipeline/elf_image.h"

namespace eagerpipe {
namespace {

constexpr int kOpenFlags = RTLD_NOW | RTLD_LOCAL;

/// The file names of the libraries that the process has loaded.
std::set<std::string> list_loaded_libraries() {
  std::set<std::string> names;
  const auto add_name = [](dl_phdr_info* library, size_t /*size*/, void* data) {
    static_cast<std::set<std::string>*>(data)->insert(std::filesystem::path(library->dlpi_name).filename());
    return 0;
  };
  dl_iterate_phdr(add_name, &names);
  return names;
}

/// Loads one plugin so that it shares neither code nor variables with an earlier one. In spite of RTLD_LOCAL, the
/// dynamic linker would share two things:
/// - STB_GNU_UNIQUE symbols, which GCC makes of inline variables, and of the static variables of inline functions and
///   templates. So this loads a copy without such symbols.
/// - A dependency with the name of a loaded library. So this loads the plugin's own by its path, and puts it first in
///   the plugin's symbol lookup. The linker still looks for required symbol versions in the namesake, so the copy
///   requires none there.
class PrivateLoader {
 public:
  explicit PrivateLoader(const std::set<std::string>& program_libraries) : program_libraries_(program_libraries) {}

  /// Like dlopen, it returns null on failure.
  void* open_plugin(const std::string& path) {
    void* const handle = load_library(path, true, {}).handle;
    error_ = handle == nullptr ? dlerror() : "";
    // The dynamic linker identifies a library by its path, so the number of a loaded one's descriptor is never reused.
    for (const int descriptor : descriptors_) {
      if (dlopen(get_descriptor_path(descriptor).c_str(), kOpenFlags | RTLD_NOLOAD) == nullptr) {
        close(descriptor);
      }
    }
    return handle;
  }

  const std::string& get_error() const { return error_; }

 private:
  struct Library {
    void* handle = nullptr;
    /// Its path or that of its copy, and then those of the dependencies in its run path.
    std::vector<std::string> scope;
  };

  struct Dependency {
    std::filesystem::path path;
    bool has_earlier_build = false;
  };

  static std::string get_descriptor_path(int descriptor) { return fmt::format("/proc/self/fd/{}", descriptor); }

  std::string create_memory_file(const std::string& image) {
    std::string path = get_descriptor_path(descriptors_.emplace_back(memfd_create("plugin", MFD_CLOEXEC)));
    std::ofstream(path, std::ios::binary) << image;
    return path;
  }

  /// `run_path` is that of the libraries that depend on this one.
  const Library& load_library(const std::filesystem::path& path, bool has_earlier_build, std::string run_path) {
    const auto [entry, is_new] = libraries_.try_emplace(path.lexically_normal());
    Library& library = entry->second;
    if (!is_new) {
      return library;
    }
    std::ostringstream content;
    content << std::ifstream(path, std::ios::binary).rdbuf();
    std::string image = std::move(content).str();
    const std::string origin = path.parent_path();
    for (const int64_t tag : {DT_RPATH, DT_RUNPATH}) {
      for (const std::string& directories : list_dynamic_strings(image, tag)) {
        run_path.insert(0, absl::StrReplaceAll(directories, {{"$ORIGIN", origin}, {"${ORIGIN}", origin}}) + ':');
      }
    }
    bool is_changed = has_earlier_build && weaken_unique_symbols(image);
    std::vector<Dependency> dependencies;
    for (const std::string& name : list_dynamic_strings(image, DT_NEEDED)) {
      if (const std::optional<Dependency> dependency = find_dependency(name, run_path)) {
        is_changed |= dependency->has_earlier_build && weaken_version_needs(image, name);
        dependencies.push_back(*dependency);
      }
    }
    library.scope = {is_changed ? create_memory_file(image) : path.string()};
    for (const Dependency& dependency : dependencies) {
      const std::vector<std::string> scope =
          load_library(dependency.path, dependency.has_earlier_build, run_path).scope;
      std::ranges::copy_if(scope, std::back_inserter(library.scope),
                           [&](const std::string& other) { return std::ranges::count(library.scope, other) == 0; });
    }
    const std::string root = library.scope.size() == 1
                                 ? library.scope.front()
                                 : create_memory_file(build_dependency_image(library.scope, image));
    library.handle = dlopen(root.c_str(), kOpenFlags);
    // A copy cannot find a dependency without a soname through $ORIGIN, but it uses one that the original has loaded.
    if (library.handle == nullptr && library.scope.front() != path &&
        dlopen(path.c_str(), RTLD_LAZY | RTLD_LOCAL) != nullptr) {
      library.handle = dlopen(root.c_str(), kOpenFlags);
    }
    return library;
  }

  std::optional<Dependency> find_dependency(const std::string& name, const std::string& run_path) const {
    for (const auto directory : absl::StrSplit(run_path, ':', absl::SkipEmpty())) {
      const std::filesystem::path path = std::filesystem::path(std::string(directory)) / name;
      if (!program_libraries_.contains(name) && access(path.c_str(), R_OK) == 0) {
        void* const namesake = dlopen(name.c_str(), kOpenFlags | RTLD_NOLOAD);
        return Dependency{path, namesake != nullptr && namesake != dlopen(path.c_str(), kOpenFlags | RTLD_NOLOAD)};
      }
    }
    return std::nullopt;
  }

  const std::set<std::string>& program_libraries_;
  std::map<std::filesystem::path, Library> libraries_;
  std::vector<int> descriptors_;
  std::string error_;
};

Plugin open_plugin(const std::string& path, bool is_first) {
  static const std::set<std::string> program_libraries = list_loaded_libraries();
  PrivateLoader loader(program_libraries);
  void* const library = is_first ? dlopen(path.c_str(), kOpenFlags) : loader.open_plugin(path);
  if (library == nullptr) {
    throw std::invalid_argument(
        fmt::format("cannot load the plugin {}: {}", path, is_first ? dlerror() : loader.get_error()));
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
