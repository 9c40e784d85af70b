#include "linux/cluster/monitor.hpp"

#include <spdlog/spdlog.h>

#include "cluster/by_stage.hpp"
#include "watch/page.hpp"

namespace tidelock {
namespace {

constexpr Duration kFreshFor = 200ms;
constexpr Duration kAgentPatience = 1500ms;
constexpr Duration kEndedFreshFor = 30s;
constexpr std::size_t kMostEnded = 16;  // Those who ask need no key, and must not crowd out those who read.

// Of "http://host:port", "host:port" or "host".
std::string host_of(const std::string& text) {
  const std::size_t scheme = text.find("://");
  const std::string rest = scheme == std::string::npos ? text : text.substr(scheme + 3);
  const auto parsed = HostPort::parse(rest);
  return parsed ? parsed->host : rest;
}

}  // namespace

Monitor::Glance Monitor::glance_at(const ClusterMap& map, MachineFigures figures) {
  Glance glance{std::move(figures), map.coordinator};
  glance.figures.needs_recovery = map.phase != Phase::normal;
  for (const Machine& machine : map.machines) glance.machines.push_back(machine.address);
  for (const auto& [run, plan] : map.runs) {
    glance.open.insert(run);
    if (map.is_in_force(plan) && plan.under_way() && run != map.latest) glance.others_under_way.push_back(run);
  }
  return glance;
}

Monitor::Monitor(Loop& agent_loop, const ClusterKey& key, Fd listening, bool loopback_only,
                 std::function<Glance()> glance)
    : agent_loop_(agent_loop),
      loopback_only_(loopback_only),
      take_glance_(std::move(glance)),
      network_(loop_, key),
      server_(loop_, std::move(listening), std::bind_front(&Monitor::handle, this)),
      thread_(start_thread("monitor", [this] {
        try {
          loop_.run();
        } catch (const std::exception& error) {
          spdlog::error("the page and the metrics have stopped: {}", error.what());  // The observation goes on.
        }
      })) {}

void Monitor::handle(const HttpRequest& request, HttpServer::Reply reply) {
  if (loopback_only_ && !request.is_for_loopback()) {
    return reply({.code = 403, .body = Buffer("use 127.0.0.1, or start the agent with --http HOST:PORT\n")});
  }
  if (request.path == "/metrics") {
    return when_fresh(Links::own, [this, reply] { reply({.type = "text/plain; version=0.0.4", .body = metrics_}); });
  }
  if (request.path == "/status.json" || request.path == "/runs.json" || request.path == "/page.json") {
    return when_fresh(request.path == "/status.json" ? Links::all : Links::telling,
                      [this, request, reply] { reply_with_json(request, reply); });
  }
  const std::span<const PageFile> files = page_files();
  const auto file = std::ranges::find(files, request.path == "/" ? "/index.html" : request.path, &PageFile::path);
  if (file == files.end()) return reply({.code = 404, .body = Buffer("try /, /runs.json, /status.json or /metrics\n")});
  reply({.type = std::string(file->type), .body = Buffer(std::string(file->text))});
}

const Buffer& Monitor::Shown::json(bool is_for_page) {
  Buffer& made = is_for_page ? for_page : whole;
  if (made.empty()) made = Buffer(is_for_page ? to_page_json(status) : to_json(status));
  return made;
}

void Monitor::reply_with_json(const HttpRequest& request, const HttpServer::Reply& reply) {
  const std::string headers =
      is_sibling(request.origin) ? "Access-Control-Allow-Origin: " + request.origin + "\r\n" : "";
  const auto send = [=](const Buffer& json) { reply({json.empty() ? 503 : 200, "application/json", json, headers}); };
  if (request.path == "/runs.json") return send(runs_json_);
  const ReplyJson give = [send, is_for_page = request.path == "/page.json"](Shown* shown) {
    send(shown != nullptr ? shown->json(is_for_page) : Buffer());
  };
  constexpr std::string_view kChoice = "run=";
  const bool chooses = request.query.starts_with(kChoice) && !glance_.figures.needs_recovery;
  const std::string name = chooses ? request.query.substr(kChoice.size()) : "";
  if (statuses_.contains(name)) return give(&statuses_.at(name));
  if (!statuses_.contains("")) return give(nullptr);
  const auto run = std::ranges::find(runs_, name, &RunSummary::name);
  if (run == runs_.end()) return reply({.code = 404, .body = Buffer("there is no such run\n"), .headers = headers});
  is_under_way(run->state) ? give(nullptr) : look_up_ended(run->run, give);
}

// A page whose agent has died turns to the others. No other site's page may read from here.
bool Monitor::is_sibling(const std::string& origin) const {
  const std::string host = host_of(origin);
  return !host.empty() && (is_loopback(host) || std::ranges::count(glance_.machines, host, host_of) > 0);
}

// Every machine's metrics are scraped, and each has only its own links in them.
void Monitor::when_fresh(Links links, Task task) {
  const bool is_enough = links_ >= links;
  if (is_enough && loop_.now() < stale_at_) return task();
  if (!waiting_.empty())
    return waiting_.push_back(is_enough ? task : Task([this, links, task] { when_fresh(links, task); }));
  waiting_.push_back(std::move(task));
  links_ = links;
  stale_at_ = {};
  loop_.after(kAgentPatience, refresh_.guard([this] { finish_refresh(); }));
  const auto go_on = refresh_.guard([this](const Glance& glance) {
    glance_ = glance;
    ask_coordinator();
  });
  agent_loop_.post([this, go_on] { loop_.post(std::bind_front(go_on, take_glance_())); });
}

void Monitor::ask_coordinator() {
  refresh_.renew();
  std::vector<Request> requests{{glance_.figures.needs_recovery ? Verb::status : Verb::list}};
  for (const RunId run : glance_.others_under_way) requests.push_back({.run = run});
  answers_.resize(unanswered_ = requests.size());
  for (std::size_t i = 0; i < requests.size(); ++i) {
    if (links_ != Links::all) requests[i].links_of = glance_.figures.name;
    requests[i].with_telling_links = links_ == Links::telling;
    calls_.emplace_back(loop_, network_, glance_.coordinator, requests[i], [this, i](std::optional<Status> status) {
      answers_[i] = std::move(status);
      if (--unanswered_ == 0) finish_refresh();
    });
  }
}

void Monitor::finish_refresh() {
  refresh_.renew();
  calls_.clear();
  if (!answers_.empty() && !answers_[0]) answers_.clear();
  std::vector<Status> statuses;
  for (std::optional<Status>& answer : std::exchange(answers_, {})) {
    // Another may have become the last since the glance.
    if (answer && (statuses.empty() || answer->run != statuses[0].run)) statuses.push_back(std::move(*answer));
  }
  metrics_ = Buffer(to_metrics(glance_.figures, statuses));
  const bool listed = !statuses.empty() && statuses[0].phase == Phase::normal;
  runs_ = listed ? statuses[0].runs : std::vector<RunSummary>{};
  runs_json_ = Buffer(listed ? to_json(runs_) : "");
  statuses_.clear();
  for (Status& status : statuses) {
    std::erase_if(status.runs, [&](const RunSummary& run) { return !glance_.open.contains(run.run); });
    statuses_.try_emplace("", statuses_[status.name] = Shown{status});
    if (const auto old = ended_.find(status.run); old != ended_.end() && !old->second.call) ended_.erase(old);
  }
  stale_at_ = loop_.now() + kFreshFor;
  for (const Task& task : std::exchange(waiting_, {})) task();
}

void Monitor::look_up_ended(RunId run, const ReplyJson& reply) {
  std::erase_if(ended_, [&](const auto& each) { return !each.second.call && each.second.stale_at < loop_.now(); });
  if (!ended_.contains(run) && ended_.size() >= kMostEnded) return reply({});
  const auto [entry, is_new] = ended_.try_emplace(run);
  EndedRun& ended = entry->second;
  if (!is_new && !ended.call) return reply(ended.shown ? &*ended.shown : nullptr);
  ended.waiting.push_back(reply);
  if (!is_new) return;
  ended.call.emplace(loop_, network_, glance_.coordinator, Request{.run = run},
                     [this, &ended](const std::optional<Status>& status) {
                       ended.call.reset();
                       if (status) ended.shown = Shown{*status};
                       ended.stale_at = loop_.now() + (status ? kEndedFreshFor : kFreshFor);
                       for (const ReplyJson& each : std::exchange(ended.waiting, {}))
                         each(ended.shown ? &*ended.shown : nullptr);
                     });
}

}  // namespace tidelock
