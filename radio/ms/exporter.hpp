// Turns a correlator's output, frame by frame, into a Measurement Set that says where it came from.
#pragma once

#include "core/checksum.hpp"
#include "radio/ms/conversion.hpp"

namespace tidelock::radio {

class Exporter {
 public:
  // Throws BadInput if the graph is no correlator, or the path exists.
  Exporter(const Graph& graph, const Label& first, std::string run, std::string path, Flagging flagging);

  const Correlator& correlator() const { return correlator_; }
  // Each integration is written out as soon as it is whole, so between two calls the set is sound.
  void add(ByteView frame);
  // Returns what the user should know. Throws BadInput if there was no integration.
  std::vector<std::string> finish();

 private:
  struct Losses {
    Reception total;
    std::uint64_t flagged_channels = 0;  // For saturation, summed over the integrations.
  };

  void count_losses(const Integration& integration);
  void note_origin();

  const Correlator correlator_;
  const std::string run_;
  const std::string path_;
  const std::string graph_sha256_;
  const Flagging flagging_;
  Integrations integrations_;
  Sha256 sha256_;
  std::optional<MeasurementSet> set_;
  std::uint64_t written_ = 0;
  std::vector<Losses> losses_;  // By input.
};

}  // namespace tidelock::radio
