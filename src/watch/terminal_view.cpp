#include "watch/terminal_view.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

namespace tidelock {
namespace {

constexpr std::size_t kMostRates = 500;
constexpr std::string_view kBold = "1", kDim = "2", kRed = "31", kGreen = "32", kYellow = "33", kPlain = "0";

struct Line {
  std::string text;
  std::string_view style = kPlain;
};

struct Panel {
  std::string title;
  std::vector<Line> lines;  // Those that matter most come first.
};

std::string sparkline(const std::deque<double>& rates, std::size_t columns) {
  constexpr std::array kBars{"_", "▁", "▂", "▃", "▄", "▅", "▆", "▇", "█"};
  const std::vector<double> shown(rates.end() - std::min(rates.size(), columns), rates.end());
  const double top = shown.empty() ? 1 : std::max(1.0, std::ranges::max(shown));
  std::string bars;
  for (const double rate : shown) bars += kBars.at(static_cast<std::size_t>(std::ceil(rate / top * 8)));
  return bars;
}

Panel holds(const Status& status) {
  Panel panel{"What holds it back"};
  if (const auto& by = status.held_back_by)
    panel.lines.push_back({by->kind + " " + by->name + " " + by->reason, kYellow});
  if (!status.failure.empty()) panel.lines.push_back({status.failure, kRed});
  for (const std::string& problem : status.problems) {
    if (panel.lines.empty() || panel.lines.front().text != problem) panel.lines.push_back({problem, kRed});
  }
  return panel;
}

Panel other_runs(const Status& status) {
  Panel panel{"Other runs under way (see them with --run)"};
  for (const RunSummary& run : status.others_under_way()) {
    panel.lines.push_back({fmt::format("{:24} {}", run.name, word_for(run.state))});
  }
  return panel;
}

Panel logs(const Status& status) {
  std::vector<LogStatus> sorted = status.logs;
  std::ranges::stable_sort(sorted, {}, [](const LogStatus& log) { return log.is_feed ? log.committed + 1 : 0; });
  Panel panel{"Outputs, then the feeds that are furthest behind"};
  for (const LogStatus& log : sorted) {
    const auto name = [&](std::size_t i) { return status.machines.at(log.machines.at(i)).machine.name; };
    panel.lines.push_back({fmt::format("{:24} {:>14} {}  on {}, {}", log.name, log.committed,
                                       log.is_feed ? "acked" : "saved", name(0), name(1)),
                           log.open ? kPlain : kRed});
  }
  return panel;
}

Panel links(const Status& status) {
  constexpr std::size_t kBarColumns = 20;
  const auto share = [](const LinkStatus& link) { return std::min(1.0, 1.0 * link.occupancy / link.spec.bound); };
  std::vector<LinkStatus> sorted = status.links;
  std::ranges::stable_sort(sorted, std::greater{}, share);
  Panel panel{"The fullest links"};
  for (const LinkStatus& link : sorted) {
    const std::string name = status.nodes.at(link.spec.from).name + " -> " + status.nodes.at(link.spec.to).name;
    const std::string bar(std::lround(share(link) * kBarColumns), '#');
    panel.lines.push_back(
        {fmt::format("{:36} [{:{}}] {} of {}", name, bar, kBarColumns, link.occupancy, link.spec.bound)});
  }
  return panel;
}

Panel events(const Status& status) {
  constexpr std::array kStyles{kDim, kRed, kGreen};
  Panel panel{"Failures and recoveries (UTC)"};
  for (auto event = status.events.rbegin(); event != status.events.rend(); ++event) {
    panel.lines.push_back({fmt::format("{:%H:%M:%S}  {}", fmt::gmtime(event->unix_ms / 1000), event->text),
                           kStyles.at(static_cast<std::size_t>(event->kind))});
  }
  return panel;
}

// Takes lines from the longest panel until all fit.
void squeeze(std::vector<Panel>& panels, std::size_t rows) {
  std::erase_if(panels, [](const Panel& panel) { return panel.lines.empty(); });
  std::size_t used = 0;
  for (const Panel& panel : panels) used += panel.lines.size() + 2;
  for (; used > rows; --used) {
    auto& lines = std::ranges::max_element(panels, {}, [](const Panel& panel) { return panel.lines.size(); })->lines;
    if (lines.size() == 1) return;
    lines.pop_back();
  }
}

}  // namespace

void TerminalView::update(Status status) {
  if (status.run != status_.run) {
    rates_.clear();
  } else if (status.unix_ms > status_.unix_ms && status_.unix_ms != 0) {
    const Round rounds = status.progress() - std::min(status.progress(), status_.progress());
    rates_.push_back(1000.0 * static_cast<double>(rounds) / static_cast<double>(status.unix_ms - status_.unix_ms));
    if (rates_.size() > kMostRates) rates_.pop_front();
  }
  status_ = std::move(status);
}

std::vector<std::string> TerminalView::draw(std::size_t columns, std::size_t rows, const std::string& silence) const {
  const Status& status = status_;
  const std::string pace =
      fmt::format(", {:.0f} rounds/s, {:.2f} s behind", rates_.empty() ? 0 : rates_.back(), status.lag_s());
  const bool runs = status.state == RunState::running && status.phase == Phase::normal;
  std::vector<Line> lines{{headline(status) + (runs ? pace : ""), kBold},
                          {silence.empty() ? head_count(status) : silence, silence.empty() ? kPlain : kRed},
                          {sparkline(rates_, columns), kGreen}};
  std::vector<Panel> panels{holds(status), events(status), other_runs(status), logs(status), links(status)};
  squeeze(panels, rows - std::min(rows, lines.size()));
  for (const Panel& panel : panels) {
    lines.insert(lines.end(), {{}, {panel.title, kBold}});
    for (const Line& line : panel.lines) lines.push_back({"  " + line.text, line.style});
  }
  lines.resize(std::min(lines.size(), rows));
  std::vector<std::string> screen;
  for (const Line& line : lines) screen.push_back(fmt::format("\033[{}m{:.{}}\033[0m", line.style, line.text, columns));
  return screen;
}

}  // namespace tidelock
