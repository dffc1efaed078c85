#include "transport/record_batch.h"

#include <gtest/gtest.h>

#include "transport/data_frame.h"

namespace eagerpipe::transport {
namespace {

class RecordBatchTest : public testing::Test {
 protected:
  /// The record's body is `size` times the low byte of `channel_id`.
  void append_record(uint32_t channel_id, uint32_t size) {
    const Bytes body(size, static_cast<uint8_t>(channel_id));
    const size_t prefix_bytes = size / 3;
    Slice payload = pool.copy(Reserve::kInput, ByteView(body).subspan(prefix_bytes));
    payload.set_checksum(compute_crc32c(payload.get_bytes()));
    batch.append({size, channel_id, RecordKind::kItem, 1}, ByteView(body).first(prefix_bytes), payload, 0, {});
  }

  /// Parses `frame` as its receiver does, and returns the channel of each record.
  std::vector<uint32_t> parse_frame(const OutgoingFrame& frame) {
    Bytes body;
    for (const Slice& slice : frame.data_body) {
      append_bytes(body, slice.get_bytes());
    }
    EXPECT_EQ(body.size(), frame.body_bytes);
    DataFrame received{.body = pool.copy(Reserve::kInput, body)};
    EXPECT_EQ(received.parse_items(frame.record_count), frame.body_checksum);
    std::vector<uint32_t> channel_ids;
    for (const DataFrame::Item& item : received.items) {
      channel_ids.push_back(item.header.channel_id);
      EXPECT_EQ(std::ranges::count(received.get_item_bytes(item).get_bytes(), item.header.channel_id & 0xff),
                item.header.body_bytes);
    }
    return channel_ids;
  }

  BufferPool pool{BufferPool::kMinLimitBytes, false};
  RecordBatch batch{pool};
};

TEST_F(RecordBatchTest, FramesOfAnySizeCarryEveryRecordInOrder) {
  uint32_t appended_count = 0;
  uint32_t received_count = 0;
  for (size_t round = 0; round < 200 || !batch.empty(); ++round) {
    for (size_t i = 0; round < 200 && i < round % 37; ++i, ++appended_count) {
      append_record(appended_count, mix_bits(appended_count) % (kMaxChannelMessageBytes + 1));
    }
    const size_t max_body_bytes = kMinGrantBytes + mix_bits(round) % 100'000;
    const size_t max_charge = kMinGrantBytes + mix_bits(~round) % 200'000;
    OutgoingFrame frame;
    batch.fill_frame(frame, max_body_bytes, max_charge);
    EXPECT_LE(frame.body_bytes, max_body_bytes);
    EXPECT_LE(frame.get_charge(), max_charge);
    for (const uint32_t channel_id : parse_frame(frame)) {
      ASSERT_EQ(channel_id, received_count++);
    }
  }
  EXPECT_EQ(received_count, appended_count);
  EXPECT_EQ(pool.get_used_bytes(), 0);
}

TEST_F(RecordBatchTest, FramesOfALightLinkHoldLittleMemory) {
  std::vector<OutgoingFrame> unacknowledged_frames(100);
  for (OutgoingFrame& frame : unacknowledged_frames) {
    append_record(1, 100);
    batch.fill_frame(frame, kMaxDataFrameBytes, kMaxDataFrameBytes);
  }
  EXPECT_LE(pool.get_used_bytes(), unacknowledged_frames.size() * 256);
}

}  // namespace
}  // namespace eagerpipe::transport
