#include "runtime/disk.h"

#include <fstream>
#include <thread>

#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include "tests/base/temporary_directory.h"
#include "tests/runtime/real_loop.h"

namespace eagerpipe {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

void install_filter(std::span<sock_filter> instructions) {
  const sock_fprog program{static_cast<uint16_t>(instructions.size()), instructions.data()};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

/// Makes the system call `number` fail with EPERM on the calling thread, as a container's filter does.
void forbid_system_call(uint32_t number) {
  std::array<sock_filter, 4> instructions{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 1),
                                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
                                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  install_filter(instructions);
}

/// Makes the calling thread fail with `error` to open any file for writing.
void fail_opens(uint32_t error) {
  std::array<sock_filter, 6> instructions{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                           BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_openat, 0, 3),
                                           BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[2])),
                                           BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, O_RDWR, 0, 1),
                                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error),
                                           BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  install_filter(instructions);
}

/// The number of 512-byte blocks that this process has read from devices.
int64_t count_device_blocks() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_inblock;
}

/// The parameter is a parent directory: tmpfs is used inline, and a device through worker threads.
class FileDiskTest : public testing::TestWithParam<std::string> {
 protected:
  std::error_code write(FileId file, uint64_t offset, const std::vector<ByteView>& buffers) {
    std::optional<std::error_code> result;
    disk_->write(file, offset, buffers, [&](std::error_code error) { result = error; });
    EXPECT_FALSE(result);
    EXPECT_TRUE(run_until(loop_, [&] { return result.has_value(); }));
    return result.value();
  }

  std::string read(FileId file, uint64_t offset, size_t size) {
    Bytes bytes(size, '?');
    DiskRead request{file, offset, bytes};
    bool is_done = false;
    disk_->read({&request, 1}, [&] { is_done = true; });
    EXPECT_TRUE(run_until(loop_, [&] { return is_done; }));
    return std::string(to_text(bytes));
  }

  std::error_code read_from_device(FileId file, uint64_t offset, MutableByteView destination) {
    DiskRead request{file, offset, destination, true};
    bool is_done = false;
    disk_->read({&request, 1}, [&] { is_done = true; });
    EXPECT_TRUE(run_until(loop_, [&] { return is_done; }));
    return request.error;
  }

  EpollLoop loop_;
  TemporaryDirectory directory_{GetParam()};
  std::filesystem::path root_ = directory_.get_path();
  std::unique_ptr<Disk> disk_ = open_file_disk(loop_, root_ / "log" / "0");
};

TEST_P(FileDiskTest, StartWritesTheNewestFileAgainUnchanged) {
  ASSERT_FALSE(write(1, 0, {to_bytes("older")}));
  ASSERT_FALSE(write(0, 5000, {to_bytes("newest")}));
  const std::filesystem::path older = root_ / "log/0/segment-000001";
  const std::filesystem::path newest = root_ / "log/0/segment-000000";
  const auto write_time = last_write_time(newest) - 1h;
  last_write_time(older, write_time - 1h);
  last_write_time(newest, write_time);

  disk_ = open_file_disk(loop_, root_ / "log" / "0");
  EXPECT_THAT(disk_->list_files(), ElementsAre(0, 1));

  EXPECT_EQ(last_write_time(older), write_time - 1h);
  EXPECT_GT(last_write_time(newest), write_time);
  EXPECT_EQ(read(0, 5000, 6), "newest");
}

TEST_P(FileDiskTest, WritesMoreBuffersThanOneSystemCallTakes) {
  ASSERT_FALSE(write(3, 1, std::vector<ByteView>(5000, to_bytes("ab"))));
  EXPECT_EQ(read(3, 9998, 3), "bab");
  const FileDescriptor file(open((root_ / "log/0/segment-000003").c_str(), O_RDONLY));
  ASSERT_EQ(posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED), 0);
  EXPECT_EQ(read(3, 1, 3), "aba");
  EXPECT_EQ(read(3, 10'000, 2), std::string("b\0", 2));
}

TEST_P(FileDiskTest, ReadsSeeEachDirectWrite) {
  disk_ = open_file_disk(loop_, root_ / "log" / "0", WriteMethod::kDirect);
  alignas(4096) std::array<uint8_t, 4096> block{};
  ASSERT_EQ(disk_->get_block_bytes(), block.size());
  // The first two writes create and open the file, and the last exceeds IOV_MAX.
  for (char letter = 'a'; const size_t block_count : {2, 2, 2, 3, 1500}) {
    block.fill(++letter);
    ASSERT_FALSE(write(0, block.size(), std::vector<ByteView>(block_count, block)));
    EXPECT_EQ(read(0, block_count * block.size() - 1, 2), std::string(2, letter));
  }
  const std::vector<ByteView> buffers = {block};
  disk_->write(0, 0, buffers, [](std::error_code) { FAIL(); });
  disk_->cancel_operations();
  block.fill('z');
  ASSERT_FALSE(write(0, 0, buffers));
  disk_ = open_file_disk(loop_, root_ / "log" / "0");
  EXPECT_THAT(disk_->list_files(), ElementsAre(0));
  EXPECT_EQ(to_text(disk_->load_file(0, 2).bytes), "zz");
}

TEST_P(FileDiskTest, AnotherThreadCancelsADirectWrite) {
  alignas(4096) std::array<uint8_t, 4096> block{};
  const std::vector<ByteView> buffers = {block};
  std::thread([&] {
    disk_ = open_file_disk(loop_, root_ / "log" / "0", WriteMethod::kDirect);
    ASSERT_FALSE(write(0, 0, buffers));
    ASSERT_FALSE(write(0, 0, buffers));
    disk_->write(0, 0, buffers, [](std::error_code) { FAIL(); });
  }).join();
  disk_->cancel_operations();
}

TEST_P(FileDiskTest, WritesDirectlyWhereIoUringIsForbidden) {
  alignas(4096) std::array<uint8_t, 4096> block{};
  char letter = 'a';
  for (const uint32_t number : {SYS_io_uring_setup, SYS_io_uring_enter}) {
    std::thread([&] {
      forbid_system_call(number);
      disk_ = open_file_disk(loop_, root_ / "log" / "0", WriteMethod::kDirect);
      for (int write_index = 0; write_index < 3; ++write_index) {
        block.fill(++letter);
        ASSERT_FALSE(write(0, 0, {block}));
        EXPECT_EQ(read(0, 0, 2), std::string(2, letter));
      }
    }).join();
  }
}

TEST_P(FileDiskTest, FindsOnlyItsFilesAgain) {
  disk_->create_file(7, 100'000);
  disk_->create_file(2, 1);
  disk_->remove_file(2);
  ASSERT_FALSE(write(1, 0, {to_bytes("text")}));
  std::ofstream(root_ / "log/0/5") << "another program's file";
  disk_ = open_file_disk(loop_, root_ / "log" / "0");
  EXPECT_THAT(disk_->list_files(), ElementsAre(1, 7));
  EXPECT_EQ(disk_->load_file(7, SIZE_MAX).bytes, Bytes(100'000));
  EXPECT_EQ(to_text(disk_->load_file(1, 3).bytes), "tex");
}

TEST_P(FileDiskTest, ReportsAFailedWriteAndRecovers) {
  std::filesystem::create_directory(root_ / "log/0/segment-000000");
  EXPECT_EQ(write(0, 0, {to_bytes("text")}), std::errc::is_a_directory);
  disk_->set_faults({.write_delay = 1ms, .is_full = true});
  EXPECT_EQ(write(1, 0, {to_bytes("text")}), std::errc::no_space_on_device);
  disk_->set_faults({});
  EXPECT_FALSE(write(1, 0, {to_bytes("text")}));
}

TEST_P(FileDiskTest, UnalignedReadBypassesCachedPages) {
  ASSERT_FALSE(write(0, 0, std::vector<ByteView>(5000, to_bytes("ab"))));
  disk_ = open_file_disk(loop_, root_ / "log" / "0");
  disk_->list_files();
  const int64_t uncached_count = count_device_blocks();
  disk_->load_file(0, SIZE_MAX);
  const int64_t cached_count = count_device_blocks();
  Bytes bytes(3);
  EXPECT_FALSE(read_from_device(0, 9997, bytes));
  EXPECT_EQ(to_text(bytes), "bab");
  // A file system without a block device counts no read at all.
  EXPECT_TRUE(count_device_blocks() > cached_count || cached_count == uncached_count || GetParam() == "/dev/shm");
}

TEST_P(FileDiskTest, UnlinkedFileFailsUntilItIsWrittenFromItsStart) {
  alignas(4096) std::array<uint8_t, 4096> block{};
  for (const WriteMethod method : {WriteMethod::kAutomatic, WriteMethod::kDirect, WriteMethod::kBuffered}) {
    disk_ = open_file_disk(loop_, root_ / "log" / "0", method);
    ASSERT_FALSE(write(0, 0, {block}) || write(0, block.size(), {block}));
    std::filesystem::remove(root_ / "log/0/segment-000000");
    EXPECT_EQ(write(0, 2 * block.size(), {block}), std::errc::no_such_file_or_directory);
    EXPECT_EQ(read_from_device(0, 0, block), std::errc::no_such_file_or_directory);
    block.fill('a');
    ASSERT_FALSE(write(0, 0, {block}) || write(0, block.size(), {block}));
    EXPECT_EQ(std::filesystem::file_size(root_ / "log/0/segment-000000"), 2 * block.size());
    EXPECT_EQ(read(0, block.size(), 2), "aa");
  }
}

TEST_P(FileDiskTest, WriteFailsIfACopyHasReplacedTheDirectory) {
  ASSERT_FALSE(write(0, 0, {to_bytes("text")}));
  std::filesystem::rename(root_ / "log/0", root_ / "moved");
  std::filesystem::copy(root_ / "moved", root_ / "log/0");
  EXPECT_EQ(write(0, 4, {to_bytes("text")}), std::errc::no_such_file_or_directory);
}

TEST_P(FileDiskTest, RemovalsDoNotDisturbTheWriterThread) {
  alignas(4096) std::array<uint8_t, 4096> block{};
  // Above IOV_MAX, so that the thread writes them in several calls.
  const std::vector<ByteView> buffers(3000, block);
  disk_ = open_file_disk(loop_, root_ / "log" / "0", WriteMethod::kDirect);
  for (FileId file = 0; file < 3; ++file) {
    disk_->create_file(file, 0);
  }
  std::optional<std::error_code> result;
  disk_->write(0, 0, buffers, [&](std::error_code error) { result = error; });
  while (disk_->get_file_size(0) == 0) {
    std::this_thread::yield();
  }
  disk_->start_removal(1);
  disk_->start_removal(2);
  ASSERT_TRUE(run_until(loop_, [&] { return result && !exists(root_ / "log/0/segment-000002"); }));
  EXPECT_FALSE(result.value());
  EXPECT_THAT(disk_->list_files(), ElementsAre(0));
}

TEST_P(FileDiskTest, DamagedInodeIsAnUnreadableFileButMissingPermissionIsAnError) {
  disk_->create_file(7, 100);
  std::thread([&] {
    fail_opens(EUCLEAN);
    disk_ = open_file_disk(loop_, root_ / "log" / "0");
    EXPECT_THAT(disk_->list_files(), ElementsAre(7));
    EXPECT_EQ(disk_->load_file(7, SIZE_MAX).failure.error.value(), EUCLEAN);
    fail_opens(EACCES);
    EXPECT_THAT([&] { disk_->list_files(); }, testing::ThrowsMessage<Error>(HasSubstr("Permission denied")));
  }).join();
}

TEST_P(FileDiskTest, CancelDropsTheHandler) {
  const std::vector<ByteView> buffers = {to_bytes("text")};
  disk_->write(0, 0, buffers, [](std::error_code) { FAIL(); });
  disk_->cancel_operations();
  EXPECT_FALSE(write(0, 0, buffers));
}

TEST_P(FileDiskTest, NamesADirectoryThatCannotBeCreated) {
  std::ofstream(root_ / "file") << "text";
  EXPECT_THAT([&] { open_file_disk(loop_, root_ / "file" / "0"); },
              testing::ThrowsMessage<Error>(HasSubstr("cannot create " + (root_ / "file").string())));
}

INSTANTIATE_TEST_SUITE_P(FileSystems, FileDiskTest,
                         testing::Values("/dev/shm", std::filesystem::temp_directory_path().string()));

}  // namespace
}  // namespace eagerpipe
