// Stored formats that the archives in this directory lack. Never change these bytes: see docs/testing.md.
#include <gtest/gtest.h>

#include "access/credentials.h"
#include "ingress/stream_log.h"
#include "migration/log/log_records.h"
#include "stages/synthetic/synthetic_stage.h"

namespace eagerpipe {
namespace {

using namespace std::string_view_literals;

TEST(StoredBytesTest, VerifiesEp1Credential) {
  const PeerIdentity identity = CredentialAuthority("secret").verify(
      "ep1.tap.acme.0123456789abcdef.0f6f4b9c60011ab9d63fc6e6cbb90f75ba4b2a8b857082e5e7abfd7604f0efe6", {});
  EXPECT_EQ(identity.kind, CredentialKind::kTap);
  EXPECT_EQ(identity.tenant, "acme");
  EXPECT_EQ(identity.credential_id, "0123456789abcdef");
}

TEST(StoredBytesTest, DecodesQuarantineEntry) {
  const auto quarantine = decode<Quarantine>(
      to_bytes("\1\0\0\0\0\0\0\0\2\0\0\0\0\0\0\0\3\0\0\0\4\0\0\0\5\0\0\0\0\0\0\0\0\1\6\0\0\0poison"sv));
  EXPECT_EQ(quarantine.chunk, (ChunkInfo{.sequence = 1,
                                         .offset = 2,
                                         .byte_count = 3,
                                         .dropped_packet_count = 4,
                                         .time_ns = 5,
                                         .is_quarantined = true}));
  EXPECT_EQ(quarantine.reason, "poison");
}

TEST(StoredBytesTest, UpgradesPartitionRecordsWithHoles) {
  const std::string fields("\7\0\0\0\0\0\0\0\6\0\0\0\0\0\0\0\5\0\0\0\4\0\1\0"sv);
  const Bytes without_gap = migration::upgrade_log_record(LogRecordType::kPartition, 0, to_bytes(fields));
  const auto record = read_object<PartitionRecord>(without_gap);
  EXPECT_EQ(std::tuple(record.last_index, record.committed_index, record.epoch, record.partition, record.has_holes),
            std::tuple(7U, 6U, 5U, 4U, 1U));
  EXPECT_TRUE(record.gap.decode_gap().is_unbounded());

  const std::string gap("\2\0\0\0\0\0\0\0\3\0\0\0\0\0\0\0\1\0\0\0\0\0\0\0"sv);
  const std::string branch("\11\0\0\0\5\0\0\0\1\0\0\0\0\0\0\0"sv);
  const Bytes with_gap = migration::upgrade_log_record(LogRecordType::kPartition, 0, to_bytes(fields + gap + branch));
  EXPECT_EQ(read_object<PartitionRecord>(with_gap).gap.decode_gap(), (IndexGap{2, 3, 1}));
  EXPECT_EQ(to_text(ByteView(with_gap).subspan(sizeof record)), branch);
}

TEST(StoredBytesTest, UpgradesRetentionRecord) {
  const auto record = read_object<RetentionRecord>(
      migration::upgrade_log_record(LogRecordType::kRetention, 0, to_bytes("\3\0\0\0\0\0\0\0\0\1\0\0\0\0\0\0"sv)));
  EXPECT_EQ(std::tuple(record.sequence, record.size, record.index.size), std::tuple(3U, 256U, 0U));
}

TEST(StoredBytesTest, RestoresSyntheticStageSnapshot) {
  const Bytes stored_snapshot = {1, 11, 12, 13, 14, 15, 16, 17, 18};
  Bytes snapshot;
  create_synthetic_stage("{}")->create_processor({}, 1, stored_snapshot)->write_snapshot(snapshot);
  EXPECT_EQ(snapshot, stored_snapshot);
}

}  // namespace
}  // namespace eagerpipe
