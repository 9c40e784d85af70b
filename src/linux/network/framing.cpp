#include "linux/network/framing.hpp"

#include <bit>
#include <cstring>
#include <utility>

#include "core/checksum.hpp"

namespace tidelock {
namespace {

static_assert(std::endian::native == std::endian::little && sizeof(MessageHeader) == 16);

ByteView bytes_of(const MessageHeader& header) { return std::as_bytes(std::span(&header, 1)); }

std::uint32_t checksum_of(const MessageHeader& header) {
  return checksum(bytes_of(header).first(offsetof(MessageHeader, header_checksum)));
}

}  // namespace

void Outbox::push(std::uint8_t type, const Buffer& head, Buffers body, bool is_held_up) {
  const std::size_t body_bytes = Buffer::total_size(body);
  TL_ASSERT(head.size() + body_bytes <= kMaxMessageBytes);
  MessageHeader header{static_cast<std::uint32_t>(head.size()), static_cast<std::uint32_t>(body_bytes), type,
                       static_cast<std::uint8_t>(is_held_up)};
  const std::uint32_t seed = checksum_of(header);
  header.header_checksum = static_cast<std::uint16_t>(seed);
  if (cipher_) {
    body.insert(body.begin(), head);
    return push_encrypted(header, body);
  }
  header.checksum = checksum(head.view(), seed);
  for (const Buffer& part : body) header.checksum = checksum(part.view(), header.checksum);

  parts_.push_back(Buffer::build(sizeof header + head.size(), [&](std::span<std::byte> to) {
    std::memcpy(to.data(), &header, sizeof header);
    copy_bytes(head.view(), to.data() + sizeof header);
  }));
  for (Buffer& part : body) {
    if (!part.empty()) parts_.push_back(std::move(part));
  }
  bytes_ += sizeof header + head.size() + body_bytes;
}

void Outbox::push_encrypted(const MessageHeader& header, const Buffers& parts) {
  const std::size_t size = sizeof header + Buffer::total_size(parts) + Cipher::kTagBytes;
  parts_.push_back(Buffer::build(size, [&](std::span<std::byte> to) {
    std::memcpy(to.data(), &header, sizeof header);
    cipher_->encrypt(bytes_of(header), parts, to.subspan(sizeof header));
  }));
  bytes_ += size;
}

void Outbox::encrypt(const Digest& key) {
  const Outbox plain = std::exchange(*this, {});
  cipher_.emplace(key);
  Inbox inbox;
  for (const Buffer& part : plain.parts_) {
    ByteView bytes = part.view();
    while (const auto message = inbox.take(bytes)) push(message->type, message->head, {message->body});
  }
}

void Outbox::pop(std::size_t bytes) {
  bytes_ -= bytes;
  for (; bytes > 0 && bytes >= parts_.front().size(); parts_.pop_front()) bytes -= parts_.front().size();
  if (bytes > 0) parts_.front() = parts_.front().slice(bytes);
}

std::span<std::byte> Inbox::space() {
  return (memory_ ? payload_ : std::as_writable_bytes(std::span(&header_, 1))).subspan(filled_);
}

std::optional<Message> Inbox::advance(std::size_t bytes) {
  if (memory_ && !cipher_) checksum_ = checksum(space().first(bytes), checksum_);  // Now, while they are in the cache.
  filled_ += bytes;
  if (!memory_ && space().empty()) begin_payload();
  if (!space().empty()) return {};

  well_formed(cipher_ ? cipher_->decrypt(bytes_of(header_), payload_) : checksum_ == header_.checksum,
              "a message was damaged on the way");
  filled_ = 0;
  const Buffer payload(std::exchange(memory_, nullptr), payload_);
  return Message{header_.type, payload.slice(0, header_.head_bytes),
                 payload.slice(header_.head_bytes, header_.body_bytes)};
}

std::optional<Message> Inbox::take(ByteView& bytes) {
  while (!bytes.empty()) {
    const std::size_t count = std::min(bytes.size(), space().size());
    std::memcpy(space().data(), bytes.data(), count);
    bytes = bytes.subspan(count);
    if (auto message = advance(count)) return message;
  }
  return {};
}

void Inbox::begin_payload() {
  checksum_ = checksum_of(header_);
  well_formed(static_cast<std::uint16_t>(checksum_) == header_.header_checksum, "a header was damaged on the way");
  well_formed(header_.is_held_up <= 1, "a header has flags that this version does not know");
  is_sender_held_up_ = header_.is_held_up != 0;
  std::size_t size = std::size_t{header_.head_bytes} + header_.body_bytes;
  well_formed(size <= limit_, "a message is too large");
  size += cipher_ ? Cipher::kTagBytes : 0;
  const std::size_t padding = -std::size_t{header_.head_bytes} % alignof(std::max_align_t);
  memory_.reset(new std::byte[padding + size]);
  payload_ = {memory_.get() + padding, size};
  filled_ = 0;
}

}  // namespace tidelock
