// One TCP connection and the links that it carries: all those between two machines in a relay, or one in a node.
// It makes no system call itself. As in the runtime, frames are checksummed, sent from their slots, and copied once
// on arrival.
#pragma once

#include <sys/socket.h>

#include <cstring>
#include <map>

#include "core/checksum.hpp"
#include "world.hpp"

namespace tidelock::prototype {

class Wire {
 public:
  explicit Wire(int socket) : socket_(socket) {}
  int socket() const { return socket_; }
  void add(LinkId link, Ring& ring, bool outbound) { ends_[link] = {&ring, outbound}; }

  // The rings have been rewound. In a new generation the far side's have too; otherwise it must serve from history.
  void resume(std::uint32_t generation) {
    const bool everyone = std::exchange(generation_, generation) != generation;
    for (auto& [link, end] : ends_) {
      if (everyone) end.told = end.credit = end.ring->read;
      end.wants_history = !everyone && !end.outbound;
    }
  }

  // What is left of the last batch, or else a new one. Null if there is nothing to say.
  msghdr* to_send() {
    if (message_.msg_iovlen == 0) make_batch();
    return message_.msg_iovlen == 0 ? nullptr : &message_;
  }
  void sent(std::size_t bytes) {
    for (; message_.msg_iovlen > 0 && bytes >= message_.msg_iov->iov_len; --message_.msg_iovlen) {
      bytes -= message_.msg_iov++->iov_len;
    }
    if (bytes == 0) return;
    *message_.msg_iov = {static_cast<std::byte*>(message_.msg_iov->iov_base) + bytes,
                         message_.msg_iov->iov_len - bytes};
  }

  std::span<std::byte> space() {
    inbox_.resize(kInboxBytes);
    return std::span(inbox_).subspan(filled_);
  }
  void received(std::size_t bytes) {
    ByteView left = std::span(inbox_).first(filled_ + bytes);
    for (Header header; left.size() >= sizeof header; left = left.subspan(sizeof header + header.bytes)) {
      std::memcpy(&header, left.data(), sizeof header);
      if (left.size() < sizeof header + header.bytes) break;
      if (header.generation == generation_) take(header, left.subspan(sizeof header, header.bytes));
    }
    std::memmove(inbox_.data(), left.data(), filled_ = left.size());
  }

 private:
  static constexpr std::size_t kMostBytes = 128 * kKiB;  // After one header.
  static constexpr std::size_t kInboxBytes = 2 * kMostBytes + 4 * kKiB;
  static constexpr std::size_t kMostHeaders = IOV_MAX / 2;

  enum class Kind : std::uint32_t { frames, credit, send_again_from };
  struct Header {
    Kind kind;
    std::uint32_t generation, link, bytes, checksum;
    Round round;
  };
  struct End {
    Ring* ring = nullptr;
    bool outbound = false;
    bool wants_history = false;
    Round told = 0;    // The frames or the credit sent so far.
    Round credit = 0;  // Behind the ring's count while the far reader replays.
  };

  void queue(Kind kind, LinkId link, Round round, std::span<std::byte> body = {}) {
    const auto bytes = static_cast<std::uint32_t>(body.size());
    headers_.push_back({kind, generation_, link, bytes, checksum(body), round});
    parts_.push_back({&headers_.back(), sizeof(Header)});
    if (bytes > 0) parts_.push_back({body.data(), bytes});
  }

  void make_batch() {
    headers_.clear();
    headers_.reserve(kMostHeaders);
    parts_.clear();
    for (auto& [link, end] : ends_) {
      if (end.outbound || headers_.size() == kMostHeaders) continue;
      const Round read = end.ring->read;
      if (std::exchange(end.wants_history, false)) {
        queue(Kind::send_again_from, link, end.told = read);
      } else if (end.told != read) {
        queue(Kind::credit, link, end.told = read);
      }
    }
    for (auto& [link, end] : ends_) {
      const Ring& ring = *end.ring;
      const Round last = end.outbound ? std::min<Round>(ring.written, end.credit + ring.bound) : 0;
      while (end.told < last && headers_.size() < kMostHeaders) {
        const Round count = std::min({last - end.told, ring.unwrapped(end.told), kMostBytes / ring.stride});
        queue(Kind::frames, link, end.told, {ring.slot(end.told), count * ring.stride});
        end.told += count;
      }
    }
    message_ = {.msg_iov = parts_.data(), .msg_iovlen = parts_.size()};
  }

  void take(const Header& header, ByteView body) {
    End& end = ends_.at(header.link);
    Ring& ring = *end.ring;
    if (header.kind != Kind::frames) {
      end.credit = header.round;
      end.told = header.kind == Kind::credit ? std::max(end.told, end.credit) : end.credit;
      return ring.publish_read(std::max<Round>(ring.read, end.credit));
    }
    const Round last = header.round + body.size() / ring.stride;
    if (header.round > ring.written || last > ring.room_end()) return;  // Sent before the far side heard of a rewind.
    TL_ASSERT(checksum(body) == header.checksum);
    for (Round frame = ring.written; frame < last; ++frame) {
      std::memcpy(ring.slot(frame), &body[(frame - header.round) * ring.stride], ring.stride);
    }
    if (last > ring.written) ring.publish_written(last);
  }

  int socket_;
  std::uint32_t generation_ = 0;
  std::map<LinkId, End> ends_;
  std::vector<Header> headers_;
  std::vector<iovec> parts_;
  msghdr message_{};
  std::vector<std::byte> inbox_;
  std::size_t filled_ = 0;
};

}  // namespace tidelock::prototype
