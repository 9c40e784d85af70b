#include "archive/records.hpp"

#include <fmt/format.h>
#include <openssl/sha.h>

#include <cstring>

#include "checkpoint/bundle.hpp"

namespace tidelock::archive {
namespace {

constexpr RunId kAnyRun = 0;  // An archive's bundles serve every re-run.

std::string write_bundle(Files& files, std::string_view folder, Round round, std::vector<Snapshot> parts,
                         Records& records) {
  std::ranges::sort(parts, {}, &Snapshot::node);
  const Buffer bundle = Buffer::join(make_bundle(kAnyRun, parts));
  const FileEntry entry{bundle.size(), sha256(bundle.view())};
  std::string path = fmt::format("{}/{:015}-{:.12}", folder, round, entry.sha256);
  files.write(path, bundle);
  records.files[path] = entry;
  return path;
}

}  // namespace

void write_checkpoint(Files& files, std::vector<Round> cuts, std::vector<Snapshot> snapshots, Records& records) {
  Checkpoint checkpoint{std::move(cuts)};
  if (!snapshots.empty())
    checkpoint.file = write_bundle(files, "checkpoints", checkpoint.round(), std::move(snapshots), records);
  records.checkpoints.push_back(std::move(checkpoint));
}

std::vector<Snapshot> snapshots_of(const Archive& archive, const Graph& graph, const Checkpoint& checkpoint) {
  std::vector<Snapshot> snapshots;
  if (!checkpoint.file.empty()) snapshots = open_bundle(kAnyRun, archive.read(checkpoint.file));
  std::ranges::sort(snapshots, {}, &Snapshot::node);

  const CutShape shape = cut_shape(graph);
  bool fits = checkpoint.cuts.size() == shape.parts;
  auto next = snapshots.begin();
  for (NodeId node = 0; fits && node < graph.nodes.size(); ++node) {
    const Round cut = checkpoint.cuts[shape.part[node]];
    if (cut == archive.manifest().late.cut) continue;
    fits = next != snapshots.end() && next->node == node && next->cut == cut;
    if (fits) ++next;
  }
  if (fits && next == snapshots.end()) return snapshots;
  throw BadInput(fmt::format("the archive's checkpoint at round {} does not fit its graph", checkpoint.round()));
}

void write_fingerprints(Files& files, std::vector<NodeFingerprints> nodes, Records& records) {
  std::erase_if(nodes, [](const NodeFingerprints& each) { return each.rounds().empty(); });
  if (nodes.empty()) return;
  Fingerprints entry{kForever, 0};
  std::vector<Snapshot> parts;
  for (const NodeFingerprints& each : nodes) {
    entry = {std::min(entry.first, each.first), std::max(entry.end, each.rounds().end)};
    parts.push_back({each.first, each.node, checksum(each.sums.view()), each.sums});
  }
  entry.file = write_bundle(files, "fingerprints", entry.first, std::move(parts), records);
  records.fingerprints.push_back(std::move(entry));
}

void raise_to_fingerprints(const Archive& archive, Round end, std::vector<Round>& reached) {
  std::vector<Fingerprints> files = archive.manifest().fingerprints;
  std::ranges::sort(files, std::greater(), &Fingerprints::end);
  for (const Fingerprints& each : files) {
    if (std::ranges::min(reached) >= std::min(each.end, end)) return;
    if (each.first >= end) continue;
    for (const Snapshot& part : open_bundle(kAnyRun, archive.read(each.file))) {
      const Round own = std::min(end, NodeFingerprints{part.node, part.cut, part.bytes}.rounds().end);
      if (part.node < reached.size()) reached[part.node] = std::max(reached[part.node], own);
    }
  }
}

FingerprintReader::FingerprintReader(const Archive& archive) : archive_(archive) {
  for (const Fingerprints& each : archive.manifest().fingerprints) unread_.emplace(each.first, &each);
}

void FingerprintReader::go_to(Round round) {
  round_ = round;
  held_.erase(held_.begin(), held_.upper_bound(round));
  while (!unread_.empty() && unread_.begin()->first <= round) {
    const Fingerprints& next = *unread_.extract(unread_.begin()).mapped();
    if (next.end <= round) continue;
    auto& nodes = held_.insert({next.end, {}})->second;
    for (const Snapshot& part : open_bundle(kAnyRun, archive_.read(next.file)))
      nodes[part.node] = {part.node, part.cut, part.bytes};
  }
}

std::optional<std::uint32_t> FingerprintReader::of(NodeId node) const {
  for (const auto& [end, nodes] : held_) {
    const auto found = nodes.find(node);
    if (found != nodes.end() && found->second.rounds().contains(round_))
      return sum_in(found->second.sums.view(), round_ - found->second.first);
  }
  return std::nullopt;
}

std::uint32_t sum_in(ByteView sums, std::size_t index) {
  std::uint32_t sum = 0;
  std::memcpy(&sum, &sums[index * kSumBytes], kSumBytes);
  return sum;
}

std::array<std::byte, kDigestBytes> digest_of(ByteView frame) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> whole{};
  SHA256(reinterpret_cast<const unsigned char*>(frame.data()), frame.size(), whole.data());
  std::array<std::byte, kDigestBytes> digest{};
  std::memcpy(digest.data(), whole.data(), digest.size());
  return digest;
}

}  // namespace tidelock::archive
