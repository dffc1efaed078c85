#include "bench/load/client_thread.h"

#include <ctime>
#include <future>

#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include "base/error.h"
#include "base/files.h"
#include "base/heap.h"

namespace eagerpipe::bench {
namespace {

constexpr size_t kPoolBytes = 256U << 20;
constexpr Duration kMapTimeout = 30s;

double read_thread_cpu_s() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

}  // namespace

AuthorityFile::AuthorityFile(const ClusterAccess& access) {
  if (const std::string& pem = access.authority_pem; !pem.empty()) {
    descriptor_ = FileDescriptor(memfd_create("authority", MFD_CLOEXEC));
    check_file_operation(write(descriptor_.get(), pem.data(), pem.size()) == std::ssize(pem), "write",
                         "the authority's certificate");
  }
}

std::string AuthorityFile::get_path() const {
  return descriptor_.is_valid() ? fmt::format("/proc/self/fd/{}", descriptor_.get()) : "";
}

ClientThread::ClientThread(const ClusterAccess& access, const std::string& credential)
    : network_(loop_, {""}, access.congestion_control),
      authority_file_(access),
      pool_(kPoolBytes, false),
      transport_(loop_, add_tls(network_), pool_, {}, credential),
      map_client_(loop_, transport_, map_, access.seeds,
                  [this](const LinkError& error) { map_error_ = error.message; }) {
  const std::string& name = access.congestion_control;
  if (const std::string problem = find_congestion_control_problem(name);
      !problem.empty() && name != kDefaultCongestionControl) {
    throw Error(ExitCode::kUsage, fmt::format("cannot use the congestion control {}: {}", name, problem));
  }
  loop_.enable_splicing();
}

Network& ClientThread::add_tls(Network& inner) {
  const std::string path = authority_file_.get_path();
  return path.empty() ? inner : tls_networks_.emplace_back(loop_, inner, TlsFiles{.authority = path});
}

void ClientThread::start(size_t preallocated_bytes) {
  thread_ = std::thread([this, preallocated_bytes] {
    preallocate_heap(preallocated_bytes);
    setpriority(PRIO_PROCESS, gettid(), std::min(kNiceValue, getpriority(PRIO_PROCESS, 0)));
    try {
      loop_.run();
    } catch (const std::exception& error) {
      spdlog::error("the load generator failed: {}", error.what());
      std::_Exit(static_cast<int>(ExitCode::kUsage));
    }
  });
  const TimePoint deadline = std::chrono::steady_clock::now() + kMapTimeout;
  bool has_map = false;
  while (!has_map) {
    if (std::chrono::steady_clock::now() > deadline) {
      stop();
      throw Error(ExitCode::kUnreachable, "the load generator got no cluster map: " + map_error_);
    }
    std::this_thread::sleep_for(5ms);
    call([&] { has_map = map_.get().version > 0; });
  }
}

void ClientThread::stop() {
  if (thread_.joinable()) {
    loop_.stop();
    thread_.join();
  }
}

void ClientThread::call(const std::function<void()>& function) {
  const auto completion = std::make_shared<std::promise<void>>();
  const std::future<void> future = completion->get_future();
  loop_.post([&function, completion] {
    function();
    completion->set_value();
  });
  future.wait();
}

void ClientThread::schedule(TimePoint time, std::function<void()> function) {
  timers_.emplace_back(loop_, std::move(function)).start_at(time);
}

void ClientThread::measure_cpu(const RunClock& clock, const Scenario& scenario) {
  schedule(clock.to_time_point(scenario.warmup_s), [this, end_time = clock.to_time_point(scenario.duration_s)] {
    schedule(end_time, [this, start_cpu_s = read_thread_cpu_s()] { cpu_s_ = read_thread_cpu_s() - start_cpu_s; });
  });
}

}  // namespace eagerpipe::bench
