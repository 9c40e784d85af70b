#include "agent/sources/interim_receivers.hpp"

#include <spdlog/spdlog.h>

#include "agent/sources/source_orders.hpp"
#include "cluster/live_receiver.hpp"

namespace tidelock {
namespace {
constexpr Duration kRestartPeriod = 2s;
}  // namespace

InterimReceivers::InterimReceivers(Loop& loop, Disk& disk, Host& host, const Machine& self,
                                   std::map<RunId, Sources::Jobs>& receivers)
    : loop_(loop), disk_(disk), host_(host), self_(self), receivers_(receivers) {
  loop.after(kUsualClosure, life_.guard([this] { list_plans(); }));
}

void InterimReceivers::list_plans() {
  for (const FileInfo& file : disk_.list(PlanFileName::kFolder)) {
    if (const auto name = PlanFileName::parse(file.name)) unread_[name->run] = std::max(unread_[name->run], *name);
  }
  std::erase_if(unread_, [](const auto& newest) { return newest.second.deleted; });
  read_next_plan();
}

void InterimReceivers::read_next_plan() {
  if (unread_.empty()) {
    std::ranges::sort(plans_, std::greater{}, &Plan::submitted_at);
    if (!plans_.empty()) ticker_.emplace(loop_, kRestartPeriod, [this] { look(); });
    return look();
  }
  const PlanFileName name = unread_.extract(unread_.begin()).mapped();
  disk_.read(name.path(), 0, kMaxMessageBytes, life_.guard([this](const Buffer& bytes) {
    auto file = decode_plan_file(bytes);
    if (file && is_logging(file->plan.state) && !file->plan.options.sources.empty())
      plans_.push_back(std::move(file->plan));
    read_next_plan();
  }));
}

bool InterimReceivers::belongs_here(const Plan& plan, LogId feed) const {
  const MachineId self = plan.find_machine(self_.name);
  if (self == kNoMachine || !plan.options.is_original() || plan.options.synthetic || feed >= plan.logs.size())
    return false;
  const LogLayout& log = plan.logs[feed];
  if (log.borrowed || log.tail.ensemble.members.empty() || log.tail.first >= plan.options.rounds) return false;
  const bool stands_by =
      plan.standbys.contains(feed) && (plan.standby_of(feed) == self || plan.reserve_of(feed) == self);
  return log.tail.head() == self || stands_by;
}

// Of two runs with one port, the earlier has given it up.
void InterimReceivers::look() {
  std::map<std::string, RunId> owners;
  for (const Plan& plan : plans_) {
    for (const auto& [feed, source] : plan.options.sources) {
      if (!is_live_receiver(source.command) || !belongs_here(plan, feed)) continue;
      const std::string address = exclusive_address(source.command);
      if (address.empty() || owners.try_emplace(address, plan.run).first->second == plan.run) keep_running(plan, feed);
    }
  }
}

void InterimReceivers::keep_running(const Plan& plan, LogId feed) {
  Sources::Jobs& jobs = receivers_[plan.run];
  const auto last = std::ranges::find(jobs, feed, [](const auto& entry) { return entry.first.feeds.front(); });
  if (last != jobs.end()) {
    const SourceProcess& process = *last->second.process;
    const std::optional<std::string> ending = process.ending();
    if (!ending) return;
    spdlog::warn("the source of {} {}, and last said: {}", plan.logs[feed].title(), *ending, process.last_message());
    jobs.erase(last);
  }
  const std::string& command = plan.options.sources.at(feed).command;
  const auto job = jobs.try_emplace({command, {feed}}).first;
  auto& state = job->second;
  state.token = loop_.random() | 1;
  state.inherits_spool = state.has_held = true;
  state.first = plan.logs[feed].tail.first;
  state.started_at = state.untried_since = loop_.now();
  try {
    state.spool = newest_spools(host_, plan.run).try_emplace(feed, new_spool_number(loop_)).first->second;
    state.process = host_.start_source(order_for(command, plan, {feed}, self_, state.token, state.spool));
  } catch (const Failure& failure) {
    spdlog::warn("the source of {} could not be started: {}", plan.logs[feed].title(), failure.what());
    jobs.erase(job);
  }
}

}  // namespace tidelock
