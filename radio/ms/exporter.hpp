// Turns a correlator's output, frame by frame, into Measurement Sets that say where they came from.
#pragma once

#include <functional>
#include <future>

#include "linux/os/fd.hpp"
#include "radio/ms/background_sha256.hpp"
#include "radio/ms/conversion.hpp"
#include "radio/ms/stand_in.hpp"

namespace tidelock::radio {

// One thread writes an integration while the next is read.
class Exporter {
 public:
  struct Options {
    std::string run;
    // With {scan} in it, each scan has a set, which takes that name only once it is whole. It may have {field} too.
    std::string path;
    Flagging flagging;
    std::function<void(const std::function<void()>&)> guard;  // Carries out each write.
    std::function<void(const std::string&)> say;              // What the user should know of a finished set.
    bool lacks_the_start = false;                             // The run has made rounds before the first that is added.
    // Of the run, if that is known. It then passes over the scans that it has written before, and redoes a partial one.
    std::uint64_t id = 0;
    // The corrections that those rounds of the antennas had, if the control feed can be read. It may throw.
    std::function<std::vector<std::string>(Rounds sampled)> orders_during = nullptr;
  };

  // Throws BadInput if the path exists.
  Exporter(Correlator correlator, const Graph& graph, Options options);

  const Correlator& correlator() const { return correlator_; }
  void add(ByteView frame);
  // The first round of a scan that has gone on beyond its set, since its run was resumed. That set has been put aside,
  // and another exporter must begin there.
  std::optional<Round> outgrown_scan() const { return outgrown_scan_; }
  // Unless the run ends here, its last scan may go on. Throws BadInput if there was no integration.
  void finish(bool run_has_ended);

 private:
  struct Losses {
    Reception total;
    std::uint64_t flagged_channels = 0;  // For saturation, summed over the integrations.
  };

  bool is_by_scan() const;
  std::string path_of(const Scan& scan) const;
  std::string path_while_open() const { return is_by_scan() ? path_ + ".partial" : path_; }
  std::string recipe() const;
  std::optional<Rounds> rounds_in_own(const std::string& path) const;
  void begin_set(const Scan& scan);
  void change_set(const std::function<void()>& change);
  void write(const Integration& integration);
  void make_way_for_a_longer_set();
  void await_write();
  void close();
  void close_set();
  void drop_partial_sets(bool is_whole);
  void count_losses(const Integration& integration);
  std::map<std::string, std::string> origin();
  std::vector<std::string> summary();
  std::vector<std::string> corrections() const;

  const Correlator correlator_;
  const Options options_;
  const std::string graph_sha256_;
  const std::vector<std::string> corrections_;  // That the run began with.
  Integrations integrations_;
  bool has_written_ = false;
  std::optional<Round> outgrown_scan_;

  // Of the set that is open, or the next.
  Rounds rounds_;
  Rounds sampled_;
  std::optional<BackgroundSha256> sha256_;
  std::string path_;
  std::uint32_t scan_ = 0;
  std::string lacks_;  // What part of its scan, in words, if any.
  std::uint64_t written_ = 0;
  std::vector<Losses> losses_;            // By input.
  std::optional<Rounds> written_before_;  // As a whole set.
  std::optional<StandIn> stand_in_;
  Fd lock_;
  std::optional<MeasurementSet> set_;

  std::array<MeasurementSet::Moment, 2> moments_;
  std::future<void> writing_;  // Last, so that it has ended before anything that it uses goes.
};

}  // namespace tidelock::radio
