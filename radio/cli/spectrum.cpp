// A page for the astronomer, beside the agents' page for the operator. It is a reader like any other, so it cannot
// hold the run up.
#include <nlohmann/json.hpp>

#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "client/read_client.hpp"
#include "linux/cluster/described_run.hpp"
#include "linux/network/http_server.hpp"
#include "linux/network/socket.hpp"
#include "radio/correlator/integrations.hpp"
#include "watch/page.hpp"

namespace tidelock {
std::span<const PageFile> array_page_files();  // Those of radio/web.
}

namespace tidelock::cli {
namespace {

using nlohmann::json;

struct Options {
  ClusterOptions cluster;
  std::string output;
  std::string http = "127.0.0.1:0";
};

class ArrayPage {
 public:
  explicit ArrayPage(const radio::Correlator& correlator) : correlator_(correlator), integrations_(correlator) {}

  void add(const Frames& frames) {
    for (Round round = frames.first; round < frames.end(); ++round) {
      if (const radio::Integration* integration = integrations_.add(frames.at(round))) last_ = integration;
    }
  }

  HttpResponse answer(const std::string& path) const {
    if (path == "/array.json") return state(std::nullopt);
    for (std::size_t input = 0; input < correlator_.inputs.size(); ++input) {
      if (path == fmt::format("/input/{}", input)) return state(input);
    }
    for (const std::span<const PageFile> files : {array_page_files(), page_files()}) {
      const auto file = std::ranges::find(files, path == "/" ? "/index.html" : path, &PageFile::path);
      if (file != files.end()) return {.type = std::string(file->type), .body = Buffer(std::string(file->text))};
    }
    return {.code = 404, .body = Buffer("try / or /array.json\n")};
  }

 private:
  HttpResponse state(std::optional<std::size_t> chosen) const {
    if (last_ == nullptr) return {.code = 503, .body = Buffer("there is no whole integration yet\n")};
    std::vector<radio::Reception> by_input(correlator_.inputs.size());
    json spectrum, own_spectrum, inputs;
    for (std::size_t channel = 0; channel < correlator_.output_channels; ++channel) {
      radio::Reception all;
      for (std::size_t input = 0; input < by_input.size(); ++input) {
        const radio::Reception one = last_->reception(channel, input);
        all += one;
        by_input[input] += one;
        if (input == chosen) own_spectrum.push_back(one.power());
      }
      spectrum.push_back(all.power());
    }
    for (std::size_t input = 0; input < by_input.size(); ++input) {
      const radio::Reception& own = by_input[input];
      inputs.push_back({{"name", correlator_.inputs[input].name},
                        {"power", own.power()},
                        {"missing", own.share(own.missing)},
                        {"saturated", own.share(own.saturated)}});
    }
    const json all = {
        {"integration", last_->index},
        {"unix_s", static_cast<double>(correlator_.observation.start) + correlator_.middle_seconds(last_->index)},
        {"seconds", static_cast<double>(correlator_.integration_rounds) * correlator_.round_seconds()},
        {"scan", last_->scan.number},
        {"field", radio::field_name(last_->scan)},
        {"intent", radio::kIntents.at(static_cast<std::size_t>(last_->scan.intent))},
        {"first_hz", correlator_.channel_hz(0)},
        {"step_hz", correlator_.channel_width_hz()},
        {"spectrum", spectrum},
        {"own_spectrum", own_spectrum},
        {"inputs", inputs}};
    return {.type = "application/json", .body = Buffer(all.dump(-1, ' ', false, json::error_handler_t::replace))};
  }

  const radio::Correlator& correlator_;
  radio::Integrations integrations_;
  const radio::Integration* last_ = nullptr;
};

int serve(const Options& options) {
  Fd socket = listen_on(options.http);
  const HostPort address = {HostPort::parse(options.http)->host, local_port(socket)};
  ClientSession session(options.cluster.resolve().read_only());
  session.await_observation();
  const auto correlator = radio::Correlator::in(session.graph(), options.output);
  ArrayPage page(correlator);
  const HttpServer server(
      session.loop(), std::move(socket), [&](const HttpRequest& request, const HttpServer::Reply& reply) {
        reply(is_loopback(address.host) && !request.is_for_loopback()
                  ? HttpResponse{.code = 403, .body = Buffer("use 127.0.0.1, or give --http HOST:PORT\n")}
                  : page.answer(request.path));
      });
  fmt::print(stderr, "watch it at http://{}\n", address.text());

  const Round saved = session.ask({}).progress();
  const DescribedRun run{session.view().plan(), session.graph()};
  const Round back = std::min({saved, 2 * correlator.integration_rounds, run.plan.options.retain / 2});
  const Round first = std::max(saved - back, run.first_kept(correlator.output));
  ReadClient reader(session.view(), run.plan.find_log(correlator.output, false), {first, kForever}, true);
  bool ended = false;
  const std::function<void(std::optional<Frames>)> take = [&](const std::optional<Frames>& frames) {
    ended = !frames;
    if (ended) return;
    page.add(*frames);
    reader.next(take);
  };
  reader.next(take);
  session.run_until([&] { return ended || options.cluster.is_stopped(); });
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  app.add_option("--output", options->output, "Which sub-band, if there are several (default: the first)");
  app.add_option("--http", options->http, "Where to serve it (default: a free loopback port)")->type_name("HOST:PORT");
  return [options] { return serve(*options); };
}

const Command kCommand(Group::radio, "spectrum",
                       "Serve a page with a correlator's live spectrum, and how each antenna is doing", define);

}  // namespace
}  // namespace tidelock::cli
