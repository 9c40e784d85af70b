#include "agent/sources/source_orders.hpp"

#include <fmt/format.h>

#include <sstream>

namespace tidelock {

bool fill_in(std::string& command, std::string_view placeholder, const std::string& value) {
  bool found = false;
  for (std::size_t at = 0; (at = command.find(placeholder, at)) != std::string::npos; at += value.size(), found = true)
    command.replace(at, placeholder.size(), value);
  return found;
}

SourceJob order_for(const std::string& command, const Plan& plan, const std::vector<LogId>& feeds, const Machine& self,
                    std::uint64_t token, std::uint64_t spool) {
  SourceJob order{command, plan.run, {}, self.name, token, self.address, self.incarnation};
  for (const LogId feed : feeds) order.feeds.push_back(plan.logs[feed].name);
  order.spool = spool_path(plan.run, feeds.front(), spool);
  fill_in(order.command, "{node}", order.feeds.front());
  fill_in(order.command, "{run}", plan.name);
  return order;
}

std::string spool_path(RunId run, LogId feed, std::uint64_t number) {
  return fmt::format("{}/spools/{}-{}", run_folder(run), feed, number);
}

std::map<LogId, std::uint64_t> newest_spools(Host& host, RunId run) {
  std::map<LogId, std::uint64_t> spools;
  std::vector<std::string> names = host.list_spools(run_folder(run) + "/spools");
  std::ranges::sort(names, std::greater{});
  for (const std::string& name : names) {
    LogId feed = 0;
    char dash = 0;
    std::uint64_t number = 0;
    if (!(std::istringstream(name) >> feed >> dash >> number)) continue;
    if (!spools.emplace(feed, number).second) host.remove_spool(spool_path(run, feed, number));
  }
  return spools;
}

}  // namespace tidelock
