// Reads, edits and builds the contents of 64-bit shared libraries. Of a malformed one these functions see less, and the
// dynamic linker then says what is wrong with it.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace eagerpipe {

/// Changes the binding of each STB_GNU_UNIQUE symbol to STB_WEAK. Returns whether there was one.
bool weaken_unique_symbols(std::string& image);
/// Lets the image load if the library with that name lacks a symbol version. Each symbol still needs its version.
/// Returns whether the image needs one.
bool weaken_version_needs(std::string& image, const std::string& library_name);
/// The strings of the dynamic entries with `tag`, such as DT_NEEDED.
std::vector<std::string> list_dynamic_strings(const std::string& image, int64_t tag);
/// Returns a library without code that depends on `paths`, in that order, for the machine of `model_image`.
std::string build_dependency_image(const std::vector<std::string>& paths, const std::string& model_image);

}  // namespace eagerpipe
