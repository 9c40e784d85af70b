// A page for the astronomer, beside the agents' page for the operator. It is a reader like any other, so it cannot
// hold the run up.
#include <list>
#include <nlohmann/json.hpp>

#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "client/read_client.hpp"
#include "linux/cluster/described_run.hpp"
#include "linux/network/http_server.hpp"
#include "linux/network/socket.hpp"
#include "radio/correlator/astrometry.hpp"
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

// Follows one output, and has its last integration.
class SubBand {
 public:
  SubBand(ClientSession& session, const DescribedRun& run, const std::string& output, Round from)
      : correlator_(radio::Correlator::in(run.graph, output)),
        integrations_(correlator_),
        reader_(session.view(), run.plan.find_log(output, false), {std::max(from, run.first_kept(output)), kForever},
                true) {
    reader_.begin_with_what_is_kept();
    read_on();
  }

  std::size_t channels() const { return correlator_.output_channels; }
  const radio::Integration* last() const { return last_; }
  bool has_ended() const { return has_ended_; }

 private:
  void read_on() {
    reader_.next([this](const std::optional<Frames>& frames) {
      has_ended_ = !frames;
      if (has_ended_) return;
      for (Round round = frames->first; round < frames->end(); ++round) {
        if (const radio::Integration* integration = integrations_.add(frames->at(round))) last_ = integration;
      }
      read_on();
    });
  }

  const radio::Correlator correlator_;
  radio::Integrations integrations_;
  const radio::Integration* last_ = nullptr;
  bool has_ended_ = false;
  ReadClient reader_;
};

class ArrayPage {
 public:
  // The correlator is that of the first sub-band.
  ArrayPage(const radio::Correlator& correlator, const std::list<SubBand>& bands)
      : correlator_(correlator), bands_(bands) {}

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
    if (std::ranges::count(bands_, nullptr, &SubBand::last) > 0)
      return {.code = 503, .body = Buffer("there is no whole integration yet\n")};
    const radio::Integration& last = *bands_.front().last();
    std::vector<radio::Reception> by_input(correlator_.inputs.size());
    json spectrum, own_spectrum, inputs;
    for (const SubBand& band : bands_) {
      for (std::size_t channel = 0; channel < band.channels(); ++channel) {
        radio::Reception all;
        for (std::size_t input = 0; input < by_input.size(); ++input) {
          const radio::Reception one = band.last()->reception(channel, input);
          all += one;
          by_input[input] += one;
          if (input == chosen) own_spectrum.push_back(one.power());
        }
        spectrum.push_back(all.power());
      }
    }
    for (std::size_t input = 0; input < by_input.size(); ++input) {
      const radio::Reception& own = by_input[input];
      inputs.push_back({{"name", correlator_.inputs[input].name},
                        {"power", own.power()},
                        {"missing", own.share(own.missing)},
                        {"saturated", own.share(own.saturated)}});
    }
    json channels_hz;
    for (std::size_t channel = 0; channel < spectrum.size(); ++channel)
      channels_hz.push_back(correlator_.channel_hz(channel));
    const json all = {
        {"integration", last.index},
        {"unix_s", static_cast<double>(correlator_.observation.start) +
                       radio::utc_seconds(correlator_.observation.start, correlator_.middle_seconds(last.index))},
        {"seconds", static_cast<double>(correlator_.integration_rounds) * correlator_.round_seconds()},
        {"scan", last.scan.number},
        {"field", radio::field_name(last.scan)},
        {"intent", radio::kIntents.at(static_cast<std::size_t>(last.scan.intent))},
        {"first_hz", correlator_.channel_hz(0)},
        {"step_hz", correlator_.channel_width_hz()},
        {"channels_hz", channels_hz},
        {"spectrum", spectrum},
        {"own_spectrum", own_spectrum},
        {"inputs", inputs}};
    return {.type = "application/json", .body = Buffer(all.dump(-1, ' ', false, json::error_handler_t::replace))};
  }

  const radio::Correlator& correlator_;
  const std::list<SubBand>& bands_;
};

int serve(const Options& options) {
  Fd socket = listen_on(options.http);
  const HostPort address = {HostPort::parse(options.http)->host, local_port(socket)};
  ClientSession session(options.cluster.resolve().read_only());
  session.await_observation();
  const auto correlator = radio::Correlator::in(session.graph(), options.output);
  const Round saved = session.ask({}).progress();
  const DescribedRun run{session.view().plan(), session.graph()};
  const Round back = std::min({saved, 2 * correlator.integration_rounds, run.plan.options.retain / 2});
  std::list<SubBand> bands;
  for (const std::string& output : options.output.empty() ? correlator.outputs : std::vector{options.output})
    bands.emplace_back(session, run, output, saved - back);
  const ArrayPage page(correlator, bands);
  const HttpServer server(
      session.loop(), std::move(socket), [&](const HttpRequest& request, const HttpServer::Reply& reply) {
        reply(is_loopback(address.host) && !request.is_for_loopback()
                  ? HttpResponse{.code = 403, .body = Buffer("use 127.0.0.1, or give --http HOST:PORT\n")}
                  : page.answer(request.path));
      });
  fmt::print(stderr, "watch it at http://{}\n", address.text());
  session.run_until([&] { return std::ranges::all_of(bands, &SubBand::has_ended) || options.cluster.is_stopped(); });
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->cluster.add_to(app);
  app.add_option("--output", options->output, "Only this one of several sub-bands");
  app.add_option("--http", options->http, "Where to serve it (default: a free loopback port)")->type_name("HOST:PORT");
  return [options] { return serve(*options); };
}

const Command kCommand(Group::radio, "spectrum",
                       "Serve a page with a correlator's live spectrum, and how each antenna is doing", define);

}  // namespace
}  // namespace tidelock::cli
