#include "tap/directory_index.h"

#include <fstream>

#include <gmock/gmock.h>

#include "tests/base/temporary_directory.h"

namespace eagerpipe {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kPacketBytes = 100;
constexpr uint32_t kRecordBytes = 16 + kPacketBytes;
/// Above the size of a pcap file with one packet.
constexpr size_t kLongHeaderInterfaceCount = 10;

std::string encode_words(std::initializer_list<uint32_t> words) {
  return {reinterpret_cast<const char*>(words.begin()), words.size() * sizeof(uint32_t)};
}

/// Each packet consists of `fill_byte`. The first `partial_bytes` of another record follow the whole ones.
std::string build_pcap(size_t packet_count, char fill_byte = 0, size_t partial_bytes = 0) {
  const std::string record = encode_words({1, 0, kPacketBytes, kPacketBytes}) + std::string(kPacketBytes, fill_byte);
  std::string capture = encode_words({0xa1b2c3d4, 0x40002, 0, 0, 65'535, 1});
  for (size_t index = 0; index < packet_count; ++index) {
    capture += record;
  }
  return capture + record.substr(0, partial_bytes);
}

std::string build_empty_pcapng(size_t interface_count = 1) {
  std::string capture = encode_words({0x0a0d0d0a, 28, 0x1a2b3c4d, 1, UINT32_MAX, UINT32_MAX, 28});
  for (size_t index = 0; index < interface_count; ++index) {
    capture += encode_words({1, 20, 1, 65'535, 20});
  }
  return capture;
}

/// Follows a directory as a tap with a full spool does: it counts packets, and sends none.
class DirectoryIndexTest : public testing::Test {
 protected:
  /// Keeps the inode, as a ring does. Each call gives a later modification time.
  void write_file(const std::string& name, const std::string& content) {
    std::ofstream(directory / name, std::ios::binary) << content;
    fs::last_write_time(directory / name, modification_time += 1s);
  }

  /// Lists the files as if each had just changed.
  std::vector<ListedFile> list_recent_files() const {
    std::vector<ListedFile> listing = list_files(directory);
    for (ListedFile& entry : listing) {
      entry.is_status_reliable = false;
    }
    return listing;
  }

  void count_files(const std::vector<uint64_t>& file_ids) {
    for (const uint64_t file_id : file_ids) {
      DirectoryIndex::File& file = *index.find_file(file_id);
      const std::unique_ptr<CaptureFile> reader = index.open_file(file, kRecordBytes);
      for (ByteView block; file.is_pending && !(block = reader->peek_block(file.status.size)).empty();) {
        reader->pass_bytes(block.size());
        index.record_content(file, *reader);
      }
      if (file.is_pending) {
        index.record_end(file, *reader);
      }
    }
  }

  void count_directory() { count_files(index.apply_listing(list_recent_files())); }

  /// Counts and removes the present files, so that every packet that was written is dropped.
  uint64_t drop_all_packets() {
    count_directory();
    for (const ListedFile& entry : list_files(directory)) {
      fs::remove(directory / entry.name);
    }
    index.finish();
    return writer.get_dropped_packet_count();
  }

  /// Counts 3 packets of `name`, and rewrites it with 3 others of the same size and last byte. A listing finds the file
  /// open, so that it may be half overwritten. Returns its content after the close.
  std::string rewrite_while_listed(const std::string& name) {
    write_file(name, build_pcap(3, 'a'));
    count_directory();
    std::string content = build_pcap(3, 'b');
    content.back() = 'a';
    const std::ofstream open_writer(directory / name);
    write_file(name, content);
    EXPECT_TRUE(index.apply_listing(list_recent_files()).empty());
    return content;
  }

  TemporaryDirectory input_directory;
  TemporaryDirectory spool_directory;
  fs::path directory = input_directory.get_path();
  fs::file_time_type modification_time = fs::file_time_type::clock::now() - 1h;
  Spool spool{spool_directory.get_path(), Spool::Settings{100'000, 500}, std::nullopt};
  SpoolWriter writer{spool, {}, 1s};
  FileLedger ledger{spool_directory.get_path()};
  Reporter reporter;
  DirectoryIndex index{directory, true, ledger, writer, reporter};
};

TEST_F(DirectoryIndexTest, EmptyCaptureOverwrittenByPartialPacketDropsNothing) {
  for (const std::string& content : {build_empty_pcapng(), build_pcap(0, 'a', 60), build_pcap(1, 'a')}) {
    write_file("ring0", content);
    count_directory();
  }
  index.finish();
  EXPECT_EQ(writer.get_dropped_packet_count(), 0);
}

TEST_F(DirectoryIndexTest, LongHeaderOverwrittenByShorterRecordsDropsNothing) {
  for (const std::string& content :
       {build_empty_pcapng(kLongHeaderInterfaceCount), build_pcap(1, 'a', kRecordBytes - 1), build_pcap(2, 'a')}) {
    write_file("ring0", content);
    count_directory();
  }
  index.finish();
  EXPECT_EQ(writer.get_dropped_packet_count(), 0);
}

TEST_F(DirectoryIndexTest, PacketOverwrittenByLongerHeaderIsCounted) {
  for (const std::string& content : {build_pcap(1, 'a'), build_empty_pcapng(kLongHeaderInterfaceCount)}) {
    write_file("ring0", content);
    count_directory();
  }
  EXPECT_EQ(drop_all_packets(), 1);
}

TEST_F(DirectoryIndexTest, NextListingCountsAFileWhoseWriterHasClosedIt) {
  rewrite_while_listed("ring0");
  count_directory();
  write_file("ring0", build_pcap(2, 'c'));
  EXPECT_EQ(drop_all_packets(), 3 + 3 + 2);
  EXPECT_FALSE(reporter.get_first_failure());
}

TEST_F(DirectoryIndexTest, AwaitedCaptureThatACopyHasIsNoFurtherDrop) {
  write_file("copy", rewrite_while_listed("ring0"));
  write_file("ring0", build_pcap(2, 'c'));
  EXPECT_EQ(drop_all_packets(), 3 + 3 + 2);
  EXPECT_FALSE(reporter.get_first_failure());
}

TEST_F(DirectoryIndexTest, UnchangedEmptyFileShowsThatRingHasNotWrapped) {
  write_file("ring0", build_pcap(5, 'a'));
  write_file("ring1", build_pcap(0));
  write_file("ring2", build_pcap(0));
  count_directory();
  write_file("ring0", build_pcap(2, 'b'));
  write_file("ring1", build_pcap(3, 'c'));
  EXPECT_EQ(drop_all_packets(), 5 + 2 + 3);
}

TEST_F(DirectoryIndexTest, RingThatWrappedPastEmptyFileCountsOneMorePacket) {
  write_file("ring9", build_pcap(0));
  write_file("ring0", build_pcap(5, 'a'));
  write_file("ring1", build_pcap(0));
  write_file("ring2", build_pcap(0));
  count_directory();
  write_file("ring2", build_pcap(1, 'b'));
  write_file("ring0", build_pcap(2, 'c'));
  write_file("ring1", build_pcap(3, 'd'));
  write_file("ring2", build_pcap(0));
  EXPECT_EQ(drop_all_packets(), 5 + 1 + 2 + 3);
}

/// The parameter is the packet count of the content that overwrites a listed file.
class OverwriteAfterListingTest : public DirectoryIndexTest, public testing::WithParamInterface<size_t> {};

TEST_P(OverwriteAfterListingTest, CountedFileDropsOnlyItsPackets) {
  write_file("ring0", build_pcap(100, 'a'));
  count_directory();
  const std::vector<ListedFile> listing = list_recent_files();
  write_file("ring0", build_pcap(GetParam(), 'b'));
  count_files(index.apply_listing(listing));
  EXPECT_EQ(drop_all_packets(), 100 + GetParam());
}

TEST_P(OverwriteAfterListingTest, CountedOpenFileDropsOnlyItsPackets) {
  write_file("ring0", build_pcap(100, 'a'));
  count_directory();
  const std::vector<ListedFile> listing = list_recent_files();
  DirectoryIndex::File& file = *index.find_file(listing.front().file_id);
  file.counter = index.open_file(file, kRecordBytes);
  file.counter->peek_block(file.status.size);
  write_file("ring0", build_pcap(GetParam(), 'b'));
  count_files(index.apply_listing(listing));
  EXPECT_EQ(drop_all_packets(), 100 + GetParam());
}

TEST_P(OverwriteAfterListingTest, QueuedFileDropsOnlyItsPackets) {
  write_file("ring0", build_pcap(100, 'a'));
  count_directory();
  const std::vector<uint64_t> file_ids = index.refresh();
  write_file("ring0", build_pcap(GetParam(), 'b'));
  count_files(file_ids);
  EXPECT_EQ(drop_all_packets(), 100 + GetParam());
}

TEST_P(OverwriteAfterListingTest, ListedUnreadPacketIsCounted) {
  write_file("ring0", build_pcap(100, 'a'));
  count_directory();
  write_file("ring0", build_pcap(101, 'a'));
  const std::vector<ListedFile> listing = list_recent_files();
  write_file("ring0", build_pcap(GetParam(), 'b'));
  count_files(index.apply_listing(listing));
  EXPECT_EQ(drop_all_packets(), 101 + GetParam());
}

INSTANTIATE_TEST_SUITE_P(PacketCounts, OverwriteAfterListingTest, testing::Values(0, 1, 50));

}  // namespace
}  // namespace eagerpipe
