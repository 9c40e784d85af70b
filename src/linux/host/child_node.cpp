#include "linux/host/child_node.hpp"

#include <fcntl.h>
#include <sys/socket.h>

#include <csignal>

#include "core/codec.hpp"

namespace tidelock {
namespace {

// An agent holds many snapshots of each node. A smaller one is copied again if the node goes back to it.
constexpr std::size_t kWorthADescriptorBytes = 8 * kMiB;

// With huge pages a large state is made four times as fast, and restored twice as fast.
std::vector<std::string> environment_for(const NodeSpec& node) {
  if (!node.has_large_state()) return {};
  return {"GLIBC_TUNABLES=glibc.malloc.hugetlb=1"};
}

}  // namespace

ChildNode::ChildNode(EventLoop& loop, const NodeSetup& setup, int control, MappedRegion::LoopBells bells,
                     MappedSnapshots& large_snapshots)
    : node_(setup.id), large_snapshots_(large_snapshots) {
  std::array<int, 2> ends{};
  or_fail(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "make a socket");
  channel_ = Fd(ends[0]);
  const Fd theirs(ends[1]);
  fcntl(channel_.get(), F_SETFL, O_NONBLOCK);
  send_packet(channel_.get(), {Packet::Kind::setup}, encode(setup).view());
  // A node of another version might lay out the shared memory differently.
  process_ = std::make_unique<Process>(loop,
                                       ProcessOptions{.argv = {self_exe(), "node", setup.spec.name},
                                                      .program = kRunningProgram,
                                                      .environment = environment_for(setup.spec),
                                                      .fds = {theirs.get(), control, bells[0], bells[1]}},
                                       [this](ExitStatus status) { exited(status); });
  watch_ = loop.watch(channel_.get(), EPOLLIN, [this](std::uint32_t events) {
    drain();
    if ((events & EPOLLHUP) != 0) watch_ = {};
  });
}

bool ChildNode::frozen() const { return process_->frozen(); }

void ChildNode::assign(const Assignment& assignment, const RegionPtr& region, const Buffer& snapshot) {
  const int channel = channel_.get();
  const auto send_snapshot = [&] {
    for (const auto& large : large_snapshots_) {
      const auto mapping = large.lock();
      if (mapping && mapping->bytes().data() == snapshot.data())
        return send_packet_by_fd(channel, {Packet::Kind::snapshot}, mapping->fd());
    }
    return send_packet(channel, {Packet::Kind::snapshot}, snapshot.view());
  };
  const bool sent =
      send_packet_by_fd(channel, {Packet::Kind::region}, static_cast<const MappedRegion&>(*region).fd()) &&
      send_packet(channel, {Packet::Kind::assignment}, encode(assignment).view()) && send_snapshot();
  if (!sent) process_->signal(SIGKILL);
}

// A snapshot that this process has no means to take is lost, so the node goes back, as if it had lacked them itself.
void ChildNode::drain() {
  for (;;) {
    std::optional<Packet> packet;
    std::shared_ptr<Mapping> mapping;
    Buffer payload;
    try {
      packet = receive_packet(channel_.get());
      if (!packet) return;
      payload = payload_of(*packet, &mapping);
    } catch (const Failure& error) {
      last_words_ = {NodeExit::Cause::shortage, error.what()};
      process_->signal(SIGKILL);
      continue;
    }
    if (packet->header.kind == Packet::Kind::last_words) {
      last_words_ = {static_cast<NodeExit::Cause>(packet->header.sum), std::string(payload.text())};
      continue;
    }
    std::erase_if(large_snapshots_, [](const auto& large) { return large.expired(); });
    if (mapping) payload.size() < kWorthADescriptorBytes ? mapping->close_fd() : large_snapshots_.push_back(mapping);
    on_snapshot({packet->header.cut, node_, packet->header.sum, payload});
  }
}

void ChildNode::exited(ExitStatus status) {
  drain();
  const bool from_outside = std::ranges::count(std::array{SIGKILL, SIGTERM, SIGINT, SIGHUP}, status.signal) > 0;
  const NodeExit exit = last_words_.value_or(
      NodeExit{from_outside ? NodeExit::Cause::killed : NodeExit::Cause::crashed, "it " + status.text()});
  std::exchange(on_exit, nullptr)(exit);
}

}  // namespace tidelock
