// An archive whose manifest says anything at all, under a signature that is trusted, is refused or audited.
#include <nlohmann/json.hpp>

#include "archive/audit.hpp"
#include "archive/export.hpp"
#include "core/checksum.hpp"
#include "draw.hpp"
#include "small_cluster.hpp"

using namespace tidelock;
using namespace tidelock::archive;
using namespace tidelock::fuzz;

namespace {

struct MemoryFiles final : Files {
  std::optional<std::uint64_t> size(const std::string& path) const override {
    return files.contains(path) ? std::optional(files.at(path).size()) : std::nullopt;
  }
  Buffer read(const std::string& path, std::uint64_t offset, std::size_t size) const override {
    return files.contains(path) && offset <= files.at(path).size() ? files.at(path).slice(offset, size) : Buffer();
  }
  std::unique_ptr<Draft> draft(const std::string& path) override {
    struct InMemory final : Draft {
      explicit InMemory(Buffer& file) : file(file) {}
      void append(const Buffer& bytes) override { text += bytes.text(); }
      void commit() override { file = Buffer(text); }
      Buffer& file;
      std::string text;
    };
    return std::make_unique<InMemory>(files[path]);
  }

  std::map<std::string, Buffer> files;
};

struct SmallObservation final : SavedObservation {
  const Plan& plan() const override { return logs; }
  const Graph& graph() const override { return small_graph(); }
  Round end(LogId /*log*/, Round enough) override { return std::min(kRounds, enough); }
  void read(LogId log, Rounds rounds, const FrameSink& sink) override {
    std::array<std::byte, 8> fed{};
    for (Round round = rounds.first; round < rounds.end; ++round) {
      synthetic_feeds(graph(), 1)(0, round, fed);
      sink(round, log == 0 ? fed : right_output()[round].view());
    }
  }
  std::vector<Round> cuts(PartId /*part*/) override { return {}; }
  std::vector<Snapshot> snapshots(Round /*cut*/, const std::vector<NodeId>& /*nodes*/) override { return {}; }

  Plan logs{{.logs = {{small_graph().feeds[0].name, true}, {small_graph().outputs[0].name}}}};
};

archive::Rerun rerun_of(const Archive& archive, const Checkpoint& start) {
  static const Catalog kCatalog = built_in_stages();
  return {archive, small_graph(), kCatalog, start, kForever, [](std::size_t count, const auto& task) {
            for (std::size_t i = 0; i < count; ++i) task(i);
          }};
}

MemoryFiles sound_archive() {
  MemoryFiles files;
  SmallObservation observation;
  const ExportPlan plan = plan_export(observation, files, {}, 0, kPieceBytes);
  std::map<std::size_t, Written> written;
  for (const Piece& piece : plan.pieces()) written.emplace(written.size(), write_piece(observation, files, piece));
  Archive archive = assemble(observation, files, plan, written);
  archive::Rerun rerun = rerun_of(archive, archive.manifest().checkpoints[0]);
  TL_ASSERT(trace(archive, small_graph(), rerun, 2).is_identical());
  archive.commit([](Files&, const Buffer&) {});
  return files;
}

std::string edit(std::string_view manifest, Draw& draw) {
  if (draw.below(8) == 0) return draw.ConsumeRemainingBytesAsString();
  nlohmann::json json = nlohmann::json::parse(manifest);
  const nlohmann::json leaves = json.flatten();
  const auto any_leaf = [&] { return std::next(leaves.begin(), static_cast<long>(draw.below(leaves.size()))); };
  for (std::size_t count = draw.below(5); count > 0; --count) {
    nlohmann::json& leaf = json[nlohmann::json::json_pointer(any_leaf().key())];
    leaf = leaf.is_number() && draw.ConsumeBool() ? nlohmann::json(draw.number()) : any_leaf().value();
  }
  return json.dump();
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const MemoryFiles kSound = sound_archive();
  Draw draw(data, size);
  MemoryFiles files = kSound;
  const Round from = draw.below(kRounds);
  const Buffer manifest(edit(files.files[kManifestPath].text(), draw));
  files.write(kManifestPath, manifest);
  files.write(hashes_path(kManifestPath), Buffer(sha256(manifest.view()) + "  " + kManifestPath + "\n"));
  try {
    const Archive archive(files, [](const Files&, const Buffer&) {});
    check_everything(archive, {from, kForever});
    archive::Rerun rerun = rerun_of(archive, checkpoint_before(archive.manifest(), small_graph(), from));
    audit(archive, small_graph(), rerun, {from, archive.manifest().rounds}, true);
  } catch (const BadInput&) {
  }
  return 0;
}
