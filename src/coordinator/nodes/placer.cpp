#include "coordinator/nodes/placer.hpp"

#include <algorithm>

namespace tidelock {
namespace {

// A rewind waits for its orphans to be placed. Among so few links that is done sooner than the next step would come.
constexpr std::size_t kFewLinks = 8192;

std::vector<MachineId> answer(const Graph& graph, const Placer::Question& question, std::vector<Candidate> machines) {
  const std::size_t seat = question.seat % machines.size();
  std::rotate(machines.begin(), machines.begin() + static_cast<std::ptrdiff_t>(seat), machines.end());
  const std::size_t seats = std::min(question.seats, machines.size());
  if (std::ranges::any_of(std::span(machines).first(seats), &Candidate::usable)) {
    for (Candidate& other : std::span(machines).subspan(seats)) other.usable = false;
  }
  std::vector<MachineId> placement = place(graph, machines, question.keep);
  for (MachineId& machine : placement) machine = (machine + seat) % machines.size();
  return placement;
}

}  // namespace

std::optional<std::vector<MachineId>> Placer::ask(const Question& question, std::vector<Candidate> machines) {
  if (!question.keep.empty() && graph_->links.size() <= kFewLinks)
    return answer(*graph_, question, std::move(machines));
  // The numbers of machines that have just joined are not fixed until a map that has them is written.
  const auto is_usable = [&](MachineId id) {
    return id < machines.size() && machines[id].usable && machines[id].name == names_[id];
  };
  if (answered_ == question && std::ranges::all_of(answer_, is_usable)) return answer_;
  if (std::exchange(is_at_work_, true)) return std::nullopt;
  std::vector<std::string> names(machines.size());
  std::ranges::transform(machines, names.begin(), &Candidate::name);
  loop_.offload(
      [graph = graph_, question, machines = std::move(machines)] { return answer(*graph, question, machines); },
      life_.guard([this, question, names = std::move(names)](std::vector<MachineId> placement) {
        names_ = names;
        is_at_work_ = false;
        answered_ = question;
        answer_ = std::move(placement);
      }));
  return std::nullopt;
}

}  // namespace tidelock
