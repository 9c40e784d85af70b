#include "linux/cluster/monitor.hpp"

#include <spdlog/spdlog.h>

#include "cluster/request.hpp"
#include "core/wire.hpp"
#include "watch/page.hpp"

namespace tidelock {
namespace {

constexpr Duration kFreshFor = 200ms;
constexpr Duration kPatience = 1500ms;

// Of "http://host:port", "host:port" or "host".
std::string host_of(const std::string& text) {
  const std::size_t scheme = text.find("://");
  const std::string rest = scheme == std::string::npos ? text : text.substr(scheme + 3);
  const auto parsed = HostPort::parse(rest);
  return parsed ? parsed->host : rest;
}

}  // namespace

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
    return when_fresh([this, reply] { reply({.type = "text/plain; version=0.0.4", .body = metrics_}); });
  }
  if (request.path == "/status.json") {
    return when_fresh([this, reply, origin = request.origin] {
      reply({json_.empty() ? 503 : 200, "application/json", json_,
             is_sibling(origin) ? "Access-Control-Allow-Origin: " + origin + "\r\n" : ""});
    });
  }
  const std::span<const PageFile> files = page_files();
  const auto file = std::ranges::find(files, request.path == "/" ? "/index.html" : request.path, &PageFile::path);
  if (file == files.end()) return reply({.code = 404, .body = Buffer("try /, /status.json or /metrics\n")});
  reply({.type = std::string(file->type), .body = Buffer(std::string(file->text))});
}

// A page whose agent has died turns to the others. No other site's page may read from here.
bool Monitor::is_sibling(const std::string& origin) const {
  const std::string host = host_of(origin);
  return !host.empty() && (is_loopback(host) || std::ranges::count(glance_.machines, host, host_of) > 0);
}

void Monitor::when_fresh(Task task) {
  if (loop_.now() < stale_at_) return task();
  waiting_.push_back(std::move(task));
  if (waiting_.size() > 1) return;
  loop_.after(kPatience, refresh_.guard([this] { finish_refresh(nullptr); }));
  const auto go_on = refresh_.guard([this](const Glance& glance) {
    glance_ = glance;
    ask_coordinator();
  });
  agent_loop_.post([this, go_on] { loop_.post(std::bind_front(go_on, take_glance_())); });
}

void Monitor::ask_coordinator() {
  if (glance_.coordinator.empty()) return finish_refresh(nullptr);
  connection_ = network_.dial(glance_.coordinator, Lane::control);
  connection_->on_close = [this](const std::string&) { finish_refresh(nullptr); };
  connection_->on_message = [this](const Message& message) {
    const auto answer = expect<Answer>(message);
    finish_refresh(&answer.status);
  };
  send(*connection_, Request{});
}

void Monitor::finish_refresh(const Status* status) {
  refresh_.renew();
  connection_.reset();
  metrics_ = Buffer(to_metrics(glance_.figures, status));
  json_ = Buffer(status == nullptr ? "" : to_json(*status));
  stale_at_ = loop_.now() + kFreshFor;
  for (const Task& task : std::exchange(waiting_, {})) task();
}

}  // namespace tidelock
