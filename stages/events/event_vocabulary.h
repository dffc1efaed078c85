// The closed sets of values that `decode` writes in event fields, and against which `classification` checks rules.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace eagerpipe {

enum DnsRecordType : uint16_t {
  kDnsA = 1,
  kDnsNs = 2,
  kDnsCname = 5,
  kDnsSoa = 6,
  kDnsNull = 10,
  kDnsPtr = 12,
  kDnsMx = 15,
  kDnsTxt = 16,
  kDnsAaaa = 28,
  kDnsSrv = 33,
  kDnsDname = 39,
  kDnsOpt = 41
};

struct CodeName {
  uint16_t code;
  std::string_view name;
};

inline constexpr auto kRecordTypeNames = std::to_array<CodeName>(
    {{kDnsA, "A"},     {kDnsAaaa, "AAAA"}, {kDnsCname, "CNAME"}, {65, "HTTPS"},  {kDnsPtr, "PTR"}, {kDnsNs, "NS"},
     {kDnsSoa, "SOA"}, {kDnsNull, "NULL"}, {13, "HINFO"},        {kDnsMx, "MX"}, {kDnsTxt, "TXT"}, {24, "SIG"},
     {25, "KEY"},      {29, "LOC"},        {kDnsSrv, "SRV"},     {35, "NAPTR"},  {37, "CERT"},     {kDnsDname, "DNAME"},
     {kDnsOpt, "OPT"}, {43, "DS"},         {44, "SSHFP"},        {46, "RRSIG"},  {47, "NSEC"},     {48, "DNSKEY"},
     {50, "NSEC3"},    {51, "NSEC3PARAM"}, {52, "TLSA"},         {59, "CDS"},    {60, "CDNSKEY"},  {64, "SVCB"},
     {99, "SPF"},      {249, "TKEY"},      {250, "TSIG"},        {251, "IXFR"},  {252, "AXFR"},    {255, "ANY"},
     {256, "URI"},     {257, "CAA"}});

inline constexpr auto kResponseCodeNames = std::to_array<CodeName>({{0, "NOERROR"},
                                                                    {1, "FORMERR"},
                                                                    {2, "SERVFAIL"},
                                                                    {3, "NXDOMAIN"},
                                                                    {4, "NOTIMP"},
                                                                    {5, "REFUSED"},
                                                                    {6, "YXDOMAIN"},
                                                                    {7, "YXRRSET"},
                                                                    {8, "NXRRSET"},
                                                                    {9, "NOTAUTH"},
                                                                    {10, "NOTZONE"},
                                                                    {11, "DSOTYPENI"},
                                                                    {16, "BADVERS"},
                                                                    {23, "BADCOOKIE"}});

/// Returns the mnemonic of `code`, or else its decimal digits. Either fits in a std::string without allocation.
inline std::string format_code(std::span<const CodeName> names, uint16_t code) {
  const auto entry = std::ranges::find(names, code, &CodeName::code);
  return entry == names.end() ? std::to_string(code) : std::string(entry->name);
}

inline constexpr auto kLoginMechanisms =
    std::to_array<std::string_view>({"basic", "password", "sasl_plain", "sasl_login"});

/// The values of `http.inferred_boundary`.
inline constexpr auto kInferredBoundaryNames = std::to_array<std::string_view>({"request", "response"});

/// The values of `anomaly.event` that belong to a flow, and so arrive as an EventRecord.
inline constexpr auto kFlowAnomalyNames = std::to_array<std::string_view>({
    "dns.malformed_message",
    "http.ambiguous_request",
    "http.invalid_chunk_size",
    "http.truncated_request_line",
    "http2.unreadable_headers",
    "quic.unreadable_client_hello",
    "tls.unreadable_client_hello",
});

/// An element of kNames. Any other string literal is a compile error.
template <const auto& kNames>
struct ListedName {
  consteval ListedName(const char* literal)
      : text(*std::ranges::find(kNames, literal)) {}  // NOLINT(google-explicit-constructor)

  std::string_view text;
};

}  // namespace eagerpipe
