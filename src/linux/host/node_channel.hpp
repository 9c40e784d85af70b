// The socket between an agent and one of its nodes. A small payload travels in the packet, and a large one as shared
// memory, so that neither side ever waits for the other to read.
#pragma once

#include <optional>

#include "linux/os/shared_memory.hpp"

namespace tidelock {

// What a node's process is started with.
enum NodeDescriptor : int { kChannelFd = 3, kControlBlockFd, kAgentBellFd, kRelayBellFd };

struct Packet {
  enum class Kind : std::uint32_t { setup, region, assignment, snapshot, last_words };
  struct Header {
    Kind kind = Kind::setup;
    std::uint32_t sum = 0;  // A snapshot's checksum, or the cause of an exit.
    Round cut = 0;
  };
  static constexpr std::size_t kInlineBytes = 32 * kKiB;

  Header header;
  Buffer payload;  // Unless it is in `memory`.
  Fd memory;
};

// False if the other side is gone, or has not read for a long time.
bool send_packet(int socket, Packet::Header header, ByteView payload);
bool send_packet_by_fd(int socket, Packet::Header header, int memory);
// Nothing if there is none now, or the other side is gone.
std::optional<Packet> receive_packet(int socket);

// The payload, wherever it is. If it is in shared memory, `mapped` is set to that.
Buffer payload_of(Packet& packet, std::shared_ptr<Mapping>* mapped = nullptr);
}  // namespace tidelock
