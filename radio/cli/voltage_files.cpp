#include "radio/cli/voltage_files.hpp"

#include <fmt/format.h>

#include <cmath>
#include <list>

#include "linux/cluster/cluster_reader.hpp"
#include "radio/correlator/dada.hpp"
#include "radio/correlator/layout.hpp"
#include "radio/vdif/vdif_writer.hpp"

namespace tidelock::cli {
namespace {

namespace fs = std::filesystem;

// A board has hundreds of lanes, so none keeps its file open.
struct LaneFile {
  fs::path path;
  std::size_t place = 0;
  std::optional<radio::VdifWriter> vdif;
  std::string header;  // DADA's, in its place.
  std::vector<std::byte> unwritten = {};
  bool fits = true;  // Otherwise it must begin again, with other VDIF frames.

  void begin() {
    const Fd file(or_fail(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666), "make " + path.string()));
    write_fully(file.get(), std::as_bytes(std::span(header)));
    unwritten.clear();
    fits = true;
  }

  void add(Round round, ByteView samples) {
    if (vdif) {
      fits = vdif->write(round, samples, unwritten);
    } else {
      unwritten.insert(unwritten.end(), samples.begin(), samples.end());
    }
  }

  Fd flush() {
    Fd file(or_fail(open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC), "open " + path.string()));
    write_fully(file.get(), unwritten);
    unwritten.clear();
    return file;
  }
};

}  // namespace

VoltageFiles::VoltageFiles(const Plan& plan, const Graph& graph, const std::vector<std::string>& antennas)
    : correlator_(radio::Correlator::in(graph)) {
  const std::vector<std::string> names = correlator_.input_names();
  std::set<std::size_t> chosen;
  for (const std::string& name : antennas) {
    for (const std::size_t input : radio::inputs_named(names, name)) chosen.insert(input);
  }
  std::vector<radio::Board> boards = correlator_.boards;
  const std::size_t round_samples = correlator_.transform.frame_bytes / sizeof(radio::Sample);
  for (std::size_t input = 0; input < names.size() && correlator_.boards.empty(); ++input)
    boards.push_back({names[input], {.first_input = input, .block = round_samples}});
  for (const auto& [name, shape] : boards) {
    radio::insist(std::ranges::count(graph.feeds, name, &LogSpec::name) > 0,
                  name + " is simulated, so its voltages are not logged");
    const std::optional<Guest>& guest = plan.options.guest;
    Feed feed = {
        name, guest && guest->follows(name) ? RunChoice{guest->host_name, guest->host} : RunChoice{plan.name, plan.run},
        shape};
    for (std::size_t place = 0; place < shape.lanes(); ++place) {
      const std::size_t input = shape.first_input + place % shape.inputs;
      const std::size_t band = shape.first_band + place / shape.inputs;
      if (!chosen.empty() && !chosen.contains(input)) continue;
      feed.lanes.push_back(
          {correlator_.bands() == 1 ? names[input] : fmt::format("{}_band{}", names[input], band), input, band, place});
    }
    if (!feed.lanes.empty()) feeds_.push_back(std::move(feed));
  }
}

// A second is whole frames, and a frame whole words.
bool VoltageFiles::fits_vdif() const {
  return !correlator_.is_channelised && std::fmod(correlator_.observation.bandwidth_hz * sizeof(radio::Sample), 8) == 0;
}

std::string VoltageFiles::describe(Rounds span, const std::string& folder) const {
  std::set<std::size_t> inputs;
  for (const Feed& feed : feeds_) {
    for (const Lane& lane : feed.lanes) inputs.insert(lane.input);
  }
  const char* format = correlator_.is_channelised ? "; as DADA, since they are spectra"
                       : fits_vdif()              ? ""
                                                  : "; as DADA, since VDIF cannot have that rate";
  return fmt::format("rounds {} up to {} of {} inputs are in {}, at {} samples a second{}", span.first, span.end,
                     inputs.size(), folder, correlator_.observation.bandwidth_hz * (correlator_.real ? 2 : 1), format);
}

void VoltageFiles::write_feed(const Read& read, const Feed& feed, Rounds span, const fs::path& folder) const {
  const std::size_t lane_bytes = correlator_.transform.frame_bytes;
  radio::VdifHeader first = radio::VdifHeader::at(correlator_.observation.start);
  first.format.parts = correlator_.real ? 1 : 2;
  std::list<LaneFile> files;
  for (const Lane& lane : feed.lanes) {
    LaneFile& file = files.emplace_back(LaneFile{folder / (lane.name + ".part"), lane.place});
    first.format.station = lane.input;
    if (fits_vdif()) {
      file.vdif.emplace(first, std::llround(correlator_.observation.bandwidth_hz * sizeof(radio::Sample)), lane_bytes);
    } else {
      file.header = radio::dada_header(correlator_, lane.band, span);
    }
  }
  const std::size_t batch_bytes = std::max(64 * kKiB, kLogBatchBytes / files.size());
  std::vector<radio::Sample> own(lane_bytes / sizeof(radio::Sample));
  while (!files.empty()) {
    std::ranges::for_each(files, &LaneFile::begin);
    Round round = span.first;
    read(feed, [&](ByteView frame) {
      for (LaneFile& file : files) {
        if (!file.fits) continue;
        feed.shape.extract(InputFrame{frame.data(), frame.size()}.as<radio::Sample>(), file.place, own);
        file.add(round, std::as_bytes(std::span(own)));
        if (file.unwritten.size() >= batch_bytes) file.flush();
      }
      ++round;
      return std::ranges::any_of(files, &LaneFile::fits);
    });
    for (LaneFile& file : files) {
      if (!file.fits) continue;
      if (round < span.end) throw Failure(fmt::format("feed {} has ended at round {}", feed.name, round));
      or_fail(fdatasync(file.flush().get()), "sync " + file.path.string());
    }
    files.remove_if(std::mem_fn(&LaneFile::fits));
  }
}

void VoltageFiles::write_all(const Read& read, Rounds span, const fs::path& folder) const {
  constexpr std::size_t kMostAtOnce = 16;
  all_cores(std::min(feeds_.size(), kMostAtOnce))(feeds_.size(),
                                                  [&](std::size_t i) { write_feed(read, feeds_[i], span, folder); });
  for (const Feed& feed : feeds_) {
    for (const Lane& lane : feed.lanes)
      fs::rename(folder / (lane.name + ".part"), folder / (lane.name + (fits_vdif() ? ".vdif" : ".dada")));
  }
  sync_folder(folder);
}

void VoltageFiles::write(const ClusterLocation& cluster, Rounds span, const fs::path& folder) const {
  const auto read = [&](const Feed& feed, const Take& take) {
    ClusterLocation location = cluster;
    location.run = feed.run;
    ClusterReader reader(location, feed.name, true, span, true);
    while (const std::optional<Frames> frames = reader.next()) {
      for (Round round = frames->first; round < frames->end(); ++round) {
        if (!take(frames->at(round))) return;
      }
    }
  };
  write_all(read, span, folder);
}

void VoltageFiles::write(const OpenArchive& archive, Rounds span, const fs::path& folder) const {
  const auto read = [&](const Feed& feed, const Take& take) {
    archive::ArchivedLog log = archive.log(feed.name, true);
    for (Round round = span.first; round < span.end && take(log.at(round)); ++round) continue;
  };
  write_all(read, span, folder);
}

void sync_folder(const fs::path& folder) {
  or_fail(fsync(Fd(open(folder.c_str(), O_RDONLY | O_CLOEXEC)).get()), "sync " + folder.string());
}

}  // namespace tidelock::cli
