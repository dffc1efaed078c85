#include "pipeline/elf_image.h"

#include <algorithm>
#include <array>
#include <cstring>

#include <elf.h>
#include <sys/auxv.h>

#include "base/object_bytes.h"

namespace eagerpipe {
namespace {

/// Returns zeros beyond the end of `image`.
template <class Entry>
Entry read_entry(const std::string& image, uint64_t offset) {
  Entry entry{};
  if (offset <= image.size() && sizeof entry <= image.size() - offset) {
    std::memcpy(&entry, &image[offset], sizeof entry);
  }
  return entry;
}

}  // namespace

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

std::vector<std::string> list_dynamic_strings(const std::string& image, int64_t tag) {
  std::vector<std::string> strings;
  const auto header = read_entry<Elf64_Ehdr>(image, 0);
  for (size_t index = 0; image.starts_with(ELFMAG) && index < header.e_shnum; ++index) {
    const auto section = read_entry<Elf64_Shdr>(image, header.e_shoff + index * sizeof(Elf64_Shdr));
    const auto table = read_entry<Elf64_Shdr>(image, header.e_shoff + section.sh_link * sizeof(Elf64_Shdr));
    const uint64_t end =
        section.sh_type == SHT_DYNAMIC ? std::min(section.sh_offset + section.sh_size, image.size()) : 0;
    for (uint64_t offset = section.sh_offset; offset < end; offset += sizeof(Elf64_Dyn)) {
      if (const auto entry = read_entry<Elf64_Dyn>(image, offset); entry.d_tag == tag) {
        strings.emplace_back(&image[std::min(table.sh_offset + entry.d_un.d_val, image.size())]);
      }
    }
  }
  return strings;
}

std::string build_dependency_image(const std::vector<std::string>& paths, const std::string& model_image) {
  std::string strings(1, '\0');
  std::vector<Elf64_Dyn> entries;
  for (const std::string& path : paths) {
    entries.push_back({DT_NEEDED, {strings.size()}});
    strings.append(path).push_back('\0');
  }
  constexpr size_t kSegmentCount = 3;
  constexpr size_t kSymbolOffset = sizeof(Elf64_Ehdr) + kSegmentCount * sizeof(Elf64_Phdr);
  constexpr size_t kEntryOffset = kSymbolOffset + sizeof(Elf64_Sym);
  const size_t entry_bytes = (entries.size() + 4) * sizeof(Elf64_Dyn);
  entries.insert(entries.end(), {{DT_SYMTAB, {kSymbolOffset}},
                                 {DT_STRTAB, {kEntryOffset + entry_bytes}},
                                 {DT_STRSZ, {strings.size()}},
                                 {DT_NULL, {}}});
  const size_t size = kEntryOffset + entry_bytes + strings.size();
  const std::array<Elf64_Phdr, kSegmentCount> segments{
      {{PT_LOAD, PF_R | PF_W, 0, 0, 0, size, size, getauxval(AT_PAGESZ)},
       {PT_DYNAMIC, PF_R | PF_W, kEntryOffset, kEntryOffset, kEntryOffset, entry_bytes, entry_bytes,
        alignof(Elf64_Dyn)},
       {PT_GNU_STACK, PF_R | PF_W}}};
  auto header = read_entry<Elf64_Ehdr>(model_image, 0);
  header.e_phoff = sizeof header;
  header.e_phnum = kSegmentCount;
  header.e_entry = header.e_shoff = header.e_shnum = header.e_shstrndx = 0;

  std::string image(to_text(view_object(header)));
  image.append(to_text(view_object(segments))).resize(kEntryOffset);
  for (const Elf64_Dyn& entry : entries) {
    image.append(to_text(view_object(entry)));
  }
  return image + strings;
}

}  // namespace eagerpipe
