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

std::vector<Elf64_Shdr> list_sections(const std::string& image, uint32_t type) {
  std::vector<Elf64_Shdr> sections;
  const auto header = read_entry<Elf64_Ehdr>(image, 0);
  for (size_t index = 0; image.starts_with(ELFMAG) && index < header.e_shnum; ++index) {
    const auto section = read_entry<Elf64_Shdr>(image, header.e_shoff + index * sizeof(Elf64_Shdr));
    if (section.sh_type == type) {
      sections.push_back(section);
    }
  }
  return sections;
}

uint64_t get_end_offset(const std::string& image, const Elf64_Shdr& section) {
  return std::min(section.sh_offset + section.sh_size, image.size());
}

/// Reads from the string table of `section`.
std::string read_string(const std::string& image, const Elf64_Shdr& section, uint64_t offset) {
  const auto header = read_entry<Elf64_Ehdr>(image, 0);
  const auto table = read_entry<Elf64_Shdr>(image, header.e_shoff + section.sh_link * sizeof(Elf64_Shdr));
  return &image[std::min(table.sh_offset + offset, image.size())];
}

}  // namespace

bool weaken_unique_symbols(std::string& image) {
  bool has_unique_symbol = false;
  for (const Elf64_Shdr& section : list_sections(image, SHT_DYNSYM)) {
    for (uint64_t offset = section.sh_offset; offset < get_end_offset(image, section); offset += sizeof(Elf64_Sym)) {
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

bool weaken_version_needs(std::string& image, const std::string& library_name) {
  bool has_version_need = false;
  for (const Elf64_Shdr& section : list_sections(image, SHT_GNU_verneed)) {
    const uint64_t end = get_end_offset(image, section);
    const auto get_next_offset = [&](uint64_t offset, uint32_t distance) {
      return distance == 0 ? end : offset + distance;
    };
    for (uint64_t offset = section.sh_offset; offset + sizeof(Elf64_Verneed) <= end;) {
      const auto need = read_entry<Elf64_Verneed>(image, offset);
      const bool is_selected = read_string(image, section, need.vn_file) == library_name;
      for (uint64_t version_offset = offset + need.vn_aux;
           is_selected && version_offset + sizeof(Elf64_Vernaux) <= end;) {
        auto version = read_entry<Elf64_Vernaux>(image, version_offset);
        version.vna_flags |= VER_FLG_WEAK;
        std::memcpy(&image[version_offset], &version, sizeof version);
        has_version_need = true;
        version_offset = get_next_offset(version_offset, version.vna_next);
      }
      offset = get_next_offset(offset, need.vn_next);
    }
  }
  return has_version_need;
}

std::vector<std::string> list_dynamic_strings(const std::string& image, int64_t tag) {
  std::vector<std::string> strings;
  for (const Elf64_Shdr& section : list_sections(image, SHT_DYNAMIC)) {
    for (uint64_t offset = section.sh_offset; offset < get_end_offset(image, section); offset += sizeof(Elf64_Dyn)) {
      if (const auto entry = read_entry<Elf64_Dyn>(image, offset); entry.d_tag == tag) {
        strings.push_back(read_string(image, section, entry.d_un.d_val));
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
