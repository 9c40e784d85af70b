#include "linux/host/node_channel.hpp"

#include <sys/socket.h>

#include <cstring>

#include "linux/os/thread.hpp"

namespace tidelock {
namespace {

struct alignas(cmsghdr) Control {
  std::array<char, CMSG_SPACE(sizeof(int))> bytes{};
};

bool send_message(int socket, Packet::Header header, ByteView payload, int memory) {
  std::array<iovec, 2> parts{{{&header, sizeof header}, {const_cast<std::byte*>(payload.data()), payload.size()}}};
  msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  Control control;
  if (memory >= 0) {
    message.msg_control = &control;
    message.msg_controllen = sizeof control.bytes;
    cmsghdr* rights = CMSG_FIRSTHDR(&message);
    rights->cmsg_len = CMSG_LEN(sizeof memory);
    rights->cmsg_level = SOL_SOCKET;
    rights->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(rights), &memory, sizeof memory);
  }
  return TEMP_FAILURE_RETRY(sendmsg(socket, &message, MSG_NOSIGNAL)) >= 0;
}

void release(const Mapping* mapping) { delete mapping; }

// The kernel takes tens of milliseconds to free a large snapshot, which an agent's loop cannot spare.
void release_aside(const Mapping* mapping) {
  if (mapping->bytes().size() < 8 * kMiB || !start_detached("release", [mapping] { release(mapping); }))
    release(mapping);
}

}  // namespace

bool send_packet(int socket, Packet::Header header, ByteView payload) {
  if (payload.size() <= Packet::kInlineBytes) return send_message(socket, header, payload, -1);
  const Fd memory = Mapping::create("tidelock-packet", 0);
  write_fully(memory.get(), payload);
  return send_packet_by_fd(socket, header, memory.get());
}

bool send_packet_by_fd(int socket, Packet::Header header, int memory) {
  return send_message(socket, header, {}, memory);
}

std::optional<Packet> receive_packet(int socket) {
  Packet packet;
  std::array<std::byte, Packet::kInlineBytes> payload;
  std::array<iovec, 2> parts{{{&packet.header, sizeof packet.header}, {payload.data(), payload.size()}}};
  Control control;
  msghdr message{.msg_iov = parts.data(),
                 .msg_iovlen = parts.size(),
                 .msg_control = &control,
                 .msg_controllen = sizeof control.bytes};
  ssize_t size = TEMP_FAILURE_RETRY(recvmsg(socket, &message, MSG_CMSG_CLOEXEC));
  // If the other side died with packets unread, that is reported first, and what it had sent comes after.
  if (size < 0 && errno == ECONNRESET) size = recvmsg(socket, &message, MSG_CMSG_CLOEXEC);
  if (size < static_cast<ssize_t>(sizeof packet.header)) return std::nullopt;
  if ((message.msg_flags & MSG_CTRUNC) != 0) throw Failure("out of file descriptors; raise `ulimit -n`");
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&message)) {
    int memory = -1;
    std::memcpy(&memory, CMSG_DATA(rights), sizeof memory);
    packet.memory = Fd(memory);
  }
  packet.payload = Buffer::copy_of(std::span(payload).first(size - sizeof packet.header));
  return packet;
}

Buffer payload_of(Packet& packet, std::shared_ptr<Mapping>* mapped) {
  if (!packet.memory) return packet.payload;
  const std::shared_ptr<Mapping> mapping(new Mapping(std::move(packet.memory)),
                                         mapped != nullptr ? release_aside : release);
  if (mapped != nullptr) *mapped = mapping;
  return {mapping, mapping->bytes()};
}

}  // namespace tidelock
