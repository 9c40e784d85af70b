#include "linux/host/linux_host.hpp"

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/mman.h>

#include <future>

#include "linux/disk/folder.hpp"
#include "linux/graph/stage_code.hpp"
#include "linux/host/mapped_control_block.hpp"
#include "linux/network/socket_tally.hpp"
#include "linux/os/core_times.hpp"
#include "linux/os/limits.hpp"
#include "linux/os/spare_means.hpp"
#include "linux/os/thread.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kMostHugeBytes = 256 * kMiB;  // The loop waits while they are cleared, and must keep reporting.
constexpr std::size_t kLeastSlowBytes = 16 * kMiB;
constexpr Duration kReleasePause = 400ms;

Fd make_bell() { return Fd(or_fail(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "make an eventfd")); }

Watch watch_bell(EventLoop& loop, const Fd& bell, Task task) {
  return loop.watch(bell.get(), EPOLLIN, [fd = bell.get(), task = std::move(task)](std::uint32_t) {
    eventfd_t count = 0;
    eventfd_read(fd, &count);
    task();
  });
}

// Whoever lets go of a region last frees its pages. For a full history that takes a tenth of a second, just when a loop
// or a node has the next generation to start. So a thread does, when they have.
void release_later(MappedRegion* region) {
  std::unique_ptr<MappedRegion> owned(region);
  if (region->bytes().size() < kLeastSlowBytes) return;
  const bool is_put_off = start_detached("region-release", [last = std::shared_ptr(std::move(owned))] {
    std::this_thread::sleep_for(kReleasePause);
    // The loops cannot map memory during one such call.
    for (std::size_t at = 0; at + kHugePageBytes <= last->bytes().size(); at += kHugePageBytes)
      madvise(&last->bytes()[at], kHugePageBytes, MADV_DONTNEED);
  });
  if (!is_put_off) spdlog::warn("a region is released at once, for want of a thread");
}

}  // namespace

LinuxHost::LinuxHost(EventLoop& loop, const ClusterKey& key, EtcdAccess etcd, std::string key_file,
                     const std::filesystem::path& folder)
    : loop_(loop),
      etcd_(std::move(etcd)),
      key_file_(std::move(key_file)),
      folder_(std::filesystem::absolute(folder)),
      streams_(loop, folder_),
      agent_bell_(make_bell()),
      relay_bell_(make_bell()),
      agent_watch_(watch_bell(loop, agent_bell_,
                              [this] {
                                if (on_agent_bell) on_agent_bell();
                              })),
      relay_network_(relay_loop_, key),
      relay_(relay_loop_, relay_network_),
      relay_watch_(watch_bell(relay_loop_, relay_bell_, [this] { relay_.on_bell(); })),
      relay_thread_(start_thread("relay", [this] { relay_loop_.run(); })) {}

LinuxHost::~LinuxHost() { relay_loop_.stop(); }

// A process comes back to an empty TLB after each switch, so with small pages every frame costs a page walk.
RegionPtr LinuxHost::make_region(std::size_t bytes, bool crowded) {
  const bool huge = crowded && bytes >= kHugePageBytes && bytes <= kMostHugeBytes;
  if (huge) bytes += -bytes % kHugePageBytes;
  require_memory(bytes);
  std::shared_ptr<MappedRegion> region(
      new MappedRegion(Mapping::create("tidelock-region", bytes), {agent_bell_.get(), relay_bell_.get()}),
      release_later);
  if (!huge) return region;
  // On a busy host this can take a second, and an agent that is silent for so long is taken for dead.
  const auto done = std::make_shared<std::promise<void>>();
  const std::future<void> finished = done->get_future();
  const bool has_begun = start_detached("huge-pages", [region, done] {
    region->use_huge_pages();
    done->set_value();
  });
  if (has_begun) finished.wait_for(100ms);  // Otherwise small pages will do.
  return region;
}

std::shared_ptr<SharedMemory> LinuxHost::make_control_block(std::size_t bytes) {
  return std::make_shared<MappedControlBlock>(Mapping::create("tidelock-control", bytes));
}

std::unique_ptr<NodeProcess> LinuxHost::start_node(const NodeSetup& setup,
                                                   const std::shared_ptr<SharedMemory>& control) {
  if (setup.spec.has_large_state()) require_memory(setup.spec.state_bytes);  // Asking is slow, for many small ones.
  NodeSetup lean = setup;
  if (is_own_code(lean.built_in)) lean.built_in.clear();  // Nodes that share a core then share its pages too.
  return std::make_unique<ChildNode>(loop_, lean, static_cast<const MappedControlBlock&>(*control).fd(),
                                     MappedRegion::LoopBells{agent_bell_.get(), relay_bell_.get()}, large_snapshots_);
}

std::unique_ptr<SourceProcess> LinuxHost::start_source(const SourceJob& job) {
  return std::make_unique<ChildSource>(loop_, SourceEnvironment{etcd_, key_file_, job}, dying_sources_);
}

// It stays in the agent's process group, so whatever stops the whole of that stops it too.
void LinuxHost::start_receivers_when_missing() {
  static constexpr Duration kStartTime = 500ms;
  streams_.on_tick = [this] {
    if (loop_.now() < start_receivers_at_ || (starter_ && starter_->running())) return;
    if (Folder::is_locked(folder_ / kStreamsFolder) || !exists(folder_)) return;
    start_receivers_at_ = loop_.now() + kStartTime;
    const ProcessOptions options{.argv = {self_exe(), "receivers", "--dir", folder_, "--for-agent"},
                                 .program = kRunningProgram};
    starter_ = std::make_unique<Process>(loop_, options, nullptr);
  };
}

// Enough for a feed's node with its connections, and for a source with its pipes, keeper, shell and watcher.
bool LinuxHost::can_start_a_process() {
  constexpr int kDescriptors = 32;
  constexpr int kProcesses = 8;
  constexpr Duration kTryPeriod = 3s;
  if (loop_.now() < try_a_task_at_) return could_start_a_task_;
  try_a_task_at_ = loop_.now() + kTryPeriod;
  return could_start_a_task_ = has_spare_descriptors(kDescriptors) && has_spare_processes(kProcesses);
}

std::uint64_t LinuxHost::history_budget_bytes() { return available_memory() / 8; }

std::vector<Traffic> LinuxHost::read_traffic(bool is_own_backlog) { return SocketTally::read_all(is_own_backlog); }

CoreTimes LinuxHost::core_times() { return core_times_of(cores_allowed_now()); }

void LinuxHost::start_relay(RelayJob job) {
  relay_loop_.post([this, job = std::move(job)] {
    relay_.start(job);
    relay_loop_.may_share = relay_.has_work_to_share();
  });
}

}  // namespace tidelock
