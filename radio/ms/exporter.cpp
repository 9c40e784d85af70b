#include "radio/ms/exporter.hpp"

#include <filesystem>

namespace tidelock::radio {

Exporter::Exporter(const Graph& graph, const Label& first, std::string run, std::string path, Flagging flagging)
    : correlator_(Correlator::that_made(first, graph)),
      run_(std::move(run)),
      path_(std::move(path)),
      graph_sha256_(sha256(std::as_bytes(std::span(graph.text)))),
      flagging_(flagging),
      integrations_(correlator_),
      losses_(correlator_.inputs.size()) {
  insist(!std::filesystem::exists(path_), path_ + " exists; remove it, or name another");
}

void Exporter::add(ByteView frame) {
  const Integration* integration = integrations_.add(frame);
  sha256_.add(frame);
  if (integration == nullptr || integration->scan.intent == Intent::idle) return;
  if (!set_) set_.emplace(path_, describe(correlator_));
  set_->add(to_moment(correlator_, *integration, flagging_));
  note_origin();
  count_losses(*integration);
  ++written_;
}

void Exporter::note_origin() {
  set_->note({{"TIDELOCK_RUN", run_},
              {"TIDELOCK_GRAPH_SHA256", graph_sha256_},
              {"TIDELOCK_OUTPUT", correlator_.output},
              {"TIDELOCK_FROM", std::to_string(integrations_.rounds().first)},
              {"TIDELOCK_TO", std::to_string(integrations_.rounds().end)},
              {"TIDELOCK_SHA256", sha256_.so_far()}});
}

void Exporter::count_losses(const Integration& integration) {
  const std::size_t inputs = losses_.size();
  for (std::size_t channel = 0; channel < correlator_.output_channels; ++channel) {
    for (std::size_t input = 0; input < inputs; ++input) {
      const Reception own = integration.reception(channel, input);
      losses_[input].total += own;
      losses_[input].flagged_channels += flagging_.is_too_saturated(own) ? 1 : 0;
    }
  }
}

std::vector<std::string> Exporter::finish() {
  insist(set_.has_value(),
         fmt::format("the input holds no whole integration of a scan; the first is complete by round {}",
                     correlator_.first_slice(correlator_.scans[0].from / correlator_.integration_rounds + 1)));
  const Rounds rounds = integrations_.rounds();
  std::vector<std::string> lines = {fmt::format("{}: {} integrations of {} inputs in {} channels", path_, written_,
                                                losses_.size(), correlator_.output_channels),
                                    fmt::format("from run '{}', output '{}', rounds {} up to {}, whose SHA-256 is {}",
                                                run_, correlator_.output, rounds.first, rounds.end, sha256_.so_far())};
  if (!set_->doubt().empty()) lines.push_back(set_->doubt());
  if (const FeedAngles& feeds = correlator_.feeds; correlator_.polarisations == 2 && feeds != FeedAngles{}) {
    lines.push_back(
        fmt::format("X is {:g} and Y {:g} degrees east of north; Q, U and V need software that allows for that",
                    feeds.x_deg, feeds.y_deg));
  }
  for (std::size_t input = 0; input < losses_.size(); ++input) {
    const auto& [total, flagged] = losses_[input];
    const std::string& name = correlator_.inputs[input].name;
    if (total.saturated > 0) {
      lines.push_back(fmt::format("{}: {} values were saturated", name, total.saturated));
      if (flagged > 0)
        lines.back() += fmt::format(", which flags {} channels of integrations; lower its gain", flagged);
    }
    // Some are missing at every start, while the filter banks fill.
    const double percent = 100 * total.share(total.missing);
    if (percent >= 1) lines.push_back(fmt::format("{}: {:.1f}% was missing or flagged", name, percent));
  }
  for (const std::string& line : lines) set_->add_history(line);
  note_origin();
  return lines;
}

}  // namespace tidelock::radio
