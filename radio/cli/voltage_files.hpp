// A span of the antennas' voltages as files: one for each input in each band. They come from the feeds' logs, so no
// graph is waited for.
#pragma once

#include <filesystem>

#include "cli/archive/archive_options.hpp"
#include "linux/cluster/cluster_location.hpp"
#include "radio/correlator/correlator.hpp"

namespace tidelock::cli {

class VoltageFiles {
 public:
  struct Lane {
    std::string name;  // Of its file, but for the ending.
    std::size_t input = 0;
    std::size_t band = 0;
    std::size_t place = 0;  // Among its feed's.
  };
  struct Feed {
    std::string name;
    RunChoice run;  // That logs it.
    radio::Shape shape;
    std::vector<Lane> lanes;  // Those that are wanted.
  };

  // Of those antennas or inputs, or else of all. Throws BadInput.
  VoltageFiles(const Plan& plan, const Graph& graph, const std::vector<std::string>& antennas);

  const std::vector<Feed>& feeds() const { return feeds_; }
  std::string describe(Rounds span, const std::string& folder) const;

  // The files get their names only when all are whole and synced. The first waits for rounds that are still to come.
  void write(const ClusterLocation& cluster, Rounds span, const std::filesystem::path& folder) const;
  void write(const OpenArchive& archive, Rounds span, const std::filesystem::path& folder) const;

 private:
  // Gives a feed's frames in order, for as long as they are taken.
  using Take = std::function<bool(ByteView frame)>;
  using Read = std::function<void(const Feed&, const Take&)>;

  bool fits_vdif() const;
  void write_feed(const Read& read, const Feed& feed, Rounds span, const std::filesystem::path& folder) const;
  void write_all(const Read& read, Rounds span, const std::filesystem::path& folder) const;

  radio::Correlator correlator_;
  std::vector<Feed> feeds_;
};

void sync_folder(const std::filesystem::path& folder);

}  // namespace tidelock::cli
