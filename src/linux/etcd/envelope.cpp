#include "linux/etcd/envelope.hpp"

#include <fmt/format.h>

#include <cstring>

namespace tidelock {
namespace {

// Stands before each value.
struct Envelope {
  std::array<char, 8> magic{'t', 'i', 'd', 'e', 'l', 'o', 'c', 'k'};
  std::uint8_t format = 1;
  Signature signature{};
};
static_assert(sizeof(Envelope) <= EtcdStore::kSpareBytes);

std::optional<Envelope> envelope_of(const Buffer& stored) {
  Envelope envelope;
  if (stored.size() < sizeof envelope) return std::nullopt;
  std::memcpy(&envelope, stored.data(), sizeof envelope);
  return envelope.magic == Envelope{}.magic ? std::optional(envelope) : std::nullopt;
}

// The first writer cannot know at which revision the key will be created.
std::string purpose_of(const std::string& key, EtcdStore::Slot slot) {
  return fmt::format("etcd {} {} {}", slot.writes > 1 ? slot.created : kAbsent, slot.writes, key);
}

}  // namespace

Buffer wrap(const ClusterKey& key, const std::string& name, EtcdStore::Slot slot, const Buffer& value) {
  const Envelope envelope{.signature = key.certify(purpose_of(name, slot), value.view())};
  return Buffer::join(Buffers{Buffer::copy_of(std::as_bytes(std::span(&envelope, 1))), value});
}

std::optional<Buffer> unwrap(const ClusterKey& key, const std::string& name, EtcdStore::Slot slot,
                             const Buffer& stored) {
  const auto envelope = envelope_of(stored);
  if (!envelope || envelope->format != Envelope{}.format) return std::nullopt;
  const Buffer value = stored.slice(sizeof(Envelope));
  if (!key.is_certified(purpose_of(name, slot), value.view(), envelope->signature)) return std::nullopt;
  return value;
}

std::string why_unsound(const ClusterKey& key, const EtcdStore::Entry& record) {
  if (unwrap(key, kRecordBetweenKeys, record.slot, record.value))
    return "the change to this key was cut short; give `tidelock key change` again";
  if (unwrap(key, kRecordLeavingKey, record.slot, record.value))
    return "the change from this key was cut short; give `tidelock key change` again";
  const auto envelope = envelope_of(record.value);
  if (!envelope) return "the cluster's record in etcd has been overwritten by something that is not tidelock";
  if (envelope->format == Envelope{}.format) {
    return "wrong key: the cluster's record in etcd is not signed with it; use the cluster's key file. If this is "
           "that file, and etcd was restored from a snapshot from before `tidelock key change`, start it empty, start "
           "the agents, and give `tidelock recover`";
  }
  return fmt::format("the values in etcd have format {}, and this tidelock reads {}; use one version everywhere",
                     envelope->format, Envelope{}.format);
}

}  // namespace tidelock
