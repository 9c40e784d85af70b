// Messages as a stream of bytes: a header, the head, the body. No system call is made here.
// On an encrypted connection the header stays readable, and a tag after the body takes the place of its checksum.
#pragma once

#include <deque>
#include <optional>

#include "core/network.hpp"
#include "linux/keys/cipher.hpp"

namespace tidelock {

// Little-endian.
struct MessageHeader {
  std::uint32_t head_bytes = 0;
  std::uint32_t body_bytes = 0;
  std::uint8_t type = 0;
  std::uint8_t is_held_up = 0;        // 1 if it joined a standing queue; see socket_tally.hpp.
  std::uint16_t header_checksum = 0;  // Of the above: a damaged size must not leave us waiting for bytes never sent.
  std::uint32_t checksum = 0;         // Of the above, the head and the body.
};

// The bytes that wait to be sent. Bodies are held, not copied.
class Outbox {
 public:
  void push(std::uint8_t type, const Buffer& head, Buffers body, bool is_held_up = false);
  void pop(std::size_t bytes);
  // What is queued, of which nothing may have been popped, and all that follows.
  void encrypt(const Digest& key);

  const std::deque<Buffer>& parts() const { return parts_; }
  std::size_t bytes() const { return bytes_; }

 private:
  void push_encrypted(const MessageHeader& header, const Buffers& parts);

  std::optional<Cipher> cipher_;
  std::deque<Buffer> parts_;
  std::size_t bytes_ = 0;
};

// Puts messages together again, each in memory of its own, with the body aligned for any scalar.
class Inbox {
 public:
  void decrypt(const Digest& key) { cipher_.emplace(key); }
  void limit(std::size_t message_bytes) { limit_ = message_bytes; }

  // Where the stream's next bytes belong; never empty. Write some there, and then say how many.
  std::span<std::byte> space();
  // Gives the message that these bytes complete. Throws Malformed.
  std::optional<Message> advance(std::size_t bytes);
  // Both steps, for bytes that are elsewhere. Takes them from the front of `bytes`, up to the end of one message.
  std::optional<Message> take(ByteView& bytes);

  bool is_inside_message() const { return memory_ != nullptr; }
  bool is_sender_held_up() const { return is_sender_held_up_; }  // By its latest header.
  // Whether the latest message is large enough for a system call of its own to be cheaper than a copy.
  bool in_bulk() const { return payload_.size() >= 32 * kKiB; }

 private:
  void begin_payload();

  std::optional<Cipher> cipher_;
  std::size_t limit_ = kMaxMessageBytes;
  MessageHeader header_;
  std::shared_ptr<std::byte[]> memory_;  // Null while the header is incomplete.
  std::span<std::byte> payload_;
  std::size_t filled_ = 0;  // Of the header, or of the payload.
  std::uint32_t checksum_ = 0;
  bool is_sender_held_up_ = false;
};

}  // namespace tidelock
