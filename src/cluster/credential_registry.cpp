#include "cluster/credential_registry.h"

#include <map>

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <nlohmann/json.hpp>
#include <unistd.h>

#include "access/client_config.h"
#include "access/credentials.h"
#include "base/diagnostics.h"
#include "base/files.h"
#include "config/config_reader.h"

namespace eagerpipe {
namespace {

constexpr const char* kRegistryFile = "credentials.jsonl";

CredentialRecord parse_record(const std::string& line) {
  const nlohmann::json object = nlohmann::json::parse(line);
  CredentialRecord record{
      {parse_credential_kind(object.at("kind").get<std::string>()).value(), object.at("id"), object.at("tenant")},
      object.at("generation")};
  for (const std::string proxy : object.at("proxies")) {
    record.proxies.push_back(parse_host_and_port(proxy).value());
  }
  return record;
}

}  // namespace

void register_credential(const std::filesystem::path& directory, const CredentialRecord& record) {
  std::vector<std::string> proxies;
  std::ranges::transform(record.proxies, std::back_inserter(proxies), format_address);
  // The line end comes first, so that a record that a crash has cut off does not spoil the next.
  const std::string line = '\n' + nlohmann::json{{"id", record.identity.credential_id},
                                                 {"kind", get_name(record.identity.kind)},
                                                 {"tenant", record.identity.tenant},
                                                 {"generation", record.generation},
                                                 {"proxies", proxies}}
                                      .dump();
  const std::filesystem::path path = directory / kRegistryFile;
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  check_file_operation(
      file.is_valid() && write(file.get(), line.data(), line.size()) == std::ssize(line) && fsync(file.get()) == 0,
      "append to", path);
  synchronize_directory(directory);
}

std::vector<CredentialRecord> list_credentials(const std::filesystem::path& directory) {
  std::map<std::pair<std::string, std::string>, CredentialRecord> records;
  const auto add_record = [&](const CredentialRecord& record) {
    records.insert_or_assign({record.identity.tenant, record.identity.credential_id}, record);
  };
  const std::filesystem::path path = directory / kRegistryFile;
  const std::vector<std::string> lines =
      absl::StrSplit(std::filesystem::exists(path) ? read_file(path) : std::string(), '\n');
  for (size_t index = 0; index < lines.size(); ++index) {
    try {
      if (!lines[index].empty()) {
        add_record(parse_record(lines[index]));
      }
    } catch (const std::exception&) {
      print_diagnostic("eagerpipe: {}:{} is no credential's record, and is skipped\n", path.string(), index + 1);
    }
  }
  for (const auto& [kind, credential] : load_client_config(directory).credentials) {
    add_record({parse_credential(credential).value(), get_secret_generation(credential)});
  }
  std::vector<CredentialRecord> list;
  list.reserve(records.size());
  for (auto& [key, record] : records) {
    list.push_back(std::move(record));
  }
  return list;
}

}  // namespace eagerpipe
