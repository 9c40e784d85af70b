#include "linux/host/node_main.hpp"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/single_threaded.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "core/codec.hpp"
#include "graph/stage_state.hpp"
#include "linux/graph/stage_code.hpp"
#include "linux/host/frozen_copy.hpp"
#include "linux/host/mapped_control_block.hpp"
#include "linux/host/mapped_region.hpp"
#include "linux/host/node_channel.hpp"
#include "linux/os/cores.hpp"
#include "linux/os/time_slice.hpp"
#include "node/audit.hpp"
#include "node/host.hpp"
#include "node/node.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kForkAboveBytes = 2 * kMiB;  // Copying more than this takes longer than a fork.
constexpr std::size_t kCopyBytes = 256 * kKiB;     // Stays in the cache.
constexpr Duration kLeastTimeToSave = 20s;
constexpr std::size_t kSlowestSavedBytesPerS = 4 * kMiB;
constexpr Duration kShortSlice = 200us;
constexpr int kYieldingNiceness = 10;  // A tenth of the weight of a live node.

Packet expect_packet(Packet::Kind kind) {
  auto packet = receive_packet(kChannelFd);
  if (!packet) _exit(0);  // The agent has gone.
  TL_ASSERT(packet->header.kind == kind);
  return std::move(*packet);
}

// The sum is of the copy. Of the stage's own memory, which a thread may be changing, it might not fit what is sent.
void send_snapshot(const std::string& node, Round cut, Node::HeldFrames frames, Stage& stage, std::size_t size) {
  std::uint32_t sum = ~0U;
  std::vector<std::byte> copy;
  const Fd memory = size > Packet::kInlineBytes ? Mapping::create("tidelock-snapshot", 0) : Fd();
  const ByteSink sink = [&](ByteView bytes) {
    const std::uint32_t before = sum;
    for (std::size_t at = 0; at < bytes.size(); at += kCopyBytes) {
      const ByteView part = bytes.subspan(at, std::min(kCopyBytes, bytes.size() - at));
      copy.insert(copy.end(), part.begin(), part.end());
      sum = checksum(ByteView(copy).last(part.size()), sum);
      if (!memory) continue;
      write_fully(memory.get(), copy);
      copy.clear();
    }
    if (__libc_single_threaded != 0 || checksum(bytes, before) == sum) return;
    throw Nondeterminism(
        fmt::format("node {} is not deterministic: its state changed while it was being saved; "
                    "make state() wait for the stage's threads",
                    node));
  };
  std::ranges::for_each(frames, sink);
  save_state(stage, sink);
  const Packet::Header header{Packet::Kind::snapshot, sum, cut};
  if (!(memory ? send_packet_by_fd(kChannelFd, header, memory.get()) : send_packet(kChannelFd, header, copy))) _exit(1);
}

void checkpoint(const std::string& node, ControlBlock* control, Round cut, Node::HeldFrames frames, Stage& stage) {
  const Time began = monotonic_now();
  std::size_t state_bytes = 0;
  save_state(stage, [&](ByteView bytes) { state_bytes += bytes.size(); });
  std::size_t frame_bytes = 0;
  for (const ByteView run : frames) frame_bytes += run.size();
  const bool forks = state_bytes > kForkAboveBytes && can_freeze_stage();
  // Rings are shared memory, which would go on changing under the copy.
  std::vector<std::byte> own_frames;
  for (const ByteView run : forks ? frames : Node::HeldFrames{})
    own_frames.insert(own_frames.end(), run.begin(), run.end());
  const ByteView own_view(own_frames);
  if (forks) frames = {&own_view, 1};
  const Side side = forks ? make_frozen_copy(*control, cut) : Side::no_copy;
  if (side == Side::original) return;
  if (side == Side::copy) {
    unpin(0);
    // The agent does not see a copy that sticks, and no checkpoint would ever be complete again.
    std::signal(SIGALRM, SIG_DFL);
    alarm((kLeastTimeToSave + 10 * (monotonic_now() - began)) / 1s +
          (frame_bytes + state_bytes) / kSlowestSavedBytesPerS);
  }
  send_snapshot(node, cut, frames, stage, frame_bytes + state_bytes);
  if (side == Side::copy) _exit(0);
}

void run_generation(Node& node, MappedRegion& region) {
  while (!node.superseded()) {
    node.begin_turn(monotonic_now());
    const Time now = monotonic_now();
    const std::optional<Sleep> sleep = node.end_turn(now);
    const Time look_at = watch_copies(now);
    sleep ? region.sleep(std::min(sleep->until, look_at)) : region.carry_on();
  }
  region.leave();
  node.leave();
}

[[noreturn]] void serve() {
  Packet first = expect_packet(Packet::Kind::setup);
  auto setup = decode<NodeSetup>(payload_of(first));
  prctl(PR_SET_NAME, setup.spec.name.c_str());
  prctl(PR_SET_TIMERSLACK, 10'000);
  if (setup.yields) setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + kYieldingNiceness);

  MappedControlBlock control{Fd(kControlBlockFd)};
  control.at<ControlBlock>(0).busy = Busy::making;  // To load a plugin is to run it.
  const Catalog catalog = setup.built_in.empty() && setup.plugins.empty()
                              ? built_in_stages()
                              : stages_of(std::exchange(setup.built_in, {}), std::exchange(setup.plugins, {}));
  const StageType* type = catalog.find(setup.spec.stage);
  if (type == nullptr) throw Failure("this machine's tidelock has no stage '" + setup.spec.stage + "'");
  const Node::Checkpointer checkpointer = std::bind_front(checkpoint, setup.spec.name, &control.at<ControlBlock>(0));
  Node node(std::move(setup), *type, control, checkpointer);
  node.prepare();
  for (;;) {
    const auto region = std::make_shared<MappedRegion>(expect_packet(Packet::Kind::region).memory,
                                                       MappedRegion::LoopBells{kAgentBellFd, kRelayBellFd});
    {
      Packet assignment = expect_packet(Packet::Kind::assignment);
      Packet snapshot = expect_packet(Packet::Kind::snapshot);
      if (region->header().superseded) continue;
      auto decoded = decode<Assignment>(payload_of(assignment));
      // Two nodes that land on one core should take turns before their links run dry. On a crowded machine they all
      // share, and switching less often matters more.
      ask_for_time_slice(decoded.nodes_per_core <= 1 ? kShortSlice : 0us);
      region->enter(decoded);
      node.assign(std::move(decoded), region, payload_of(snapshot).view(), monotonic_now());
    }
    run_generation(node, *region);
  }
}

// Another machine may have what this one lacks.
bool is_shortage(const std::exception& error) {
  if (typeid(error) == typeid(std::bad_alloc)) return true;
  if (typeid(error) == typeid(std::system_error))  // A thread could not be started.
    return dynamic_cast<const std::system_error&>(error).code() == std::errc::resource_unavailable_try_again;
  const auto* call = dynamic_cast<const FailedCall*>(&error);
  return call != nullptr && std::ranges::count(std::array{ENOMEM, ENOSPC, EMFILE, ENFILE}, call->error) > 0;
}

std::atomic<pid_t> owes_last_words = 0;  // Not a copy of it, and only once.

int die(NodeExit::Cause cause, std::string_view message) {
  owes_last_words = 0;
  send_packet(kChannelFd, {Packet::Kind::last_words, static_cast<std::uint32_t>(cause)},
              std::as_bytes(std::span(message)));
  return 1;
}

[[gnu::noinline]] bool is_out_of_processes() {
  const pid_t pid = vfork();  // NOLINT(*vfork): a signal's handler may not start a thread.
  if (pid == 0) _exit(0);
  if (pid < 0) return errno == EAGAIN;
  waitpid(pid, nullptr, 0);
  return false;
}

// A pool that gets only some of its threads mostly aborts, or exits. At that moment it still has those.
void blame_any_shortage() {
  if (owes_last_words == getpid() && is_out_of_processes())
    die(NodeExit::Cause::shortage, "it gave up when no more threads or processes could be started");
}

void on_abort(int number) {
  blame_any_shortage();
  std::signal(number, SIG_DFL);
  raise(number);
}

}  // namespace

int node_main() {
  owes_last_words = getpid();
  std::signal(SIGABRT, on_abort);
  std::atexit(blame_any_shortage);
  try {
    serve();
  } catch (const Nondeterminism& error) {
    return die(NodeExit::Cause::nondeterminism, error.what());
  } catch (const std::exception& error) {
    const bool is_short = is_shortage(error) || is_out_of_processes();
    return die(is_short ? NodeExit::Cause::shortage : NodeExit::Cause::crashed, error.what());
  }
}

}  // namespace tidelock
