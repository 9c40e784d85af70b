#include <filesystem>

#include "cli/command.hpp"
#include "core/checksum.hpp"
#include "core/suggest.hpp"
#include "graph/graph_file.hpp"
#include "linux/cluster/unnamed_senders.hpp"
#include "linux/graph/load_graph.hpp"
#include "linux/graph/plugin.hpp"
#include "linux/os/fd.hpp"
#include "radio/cli/board_flags.hpp"
#include "radio/cli/product_flags.hpp"
#include "radio/correlator/angles.hpp"
#include "radio/correlator/correlator.hpp"
#include "radio/correlator/design.hpp"
#include "radio/correlator/first_orders.hpp"
#include "radio/correlator/fringes.hpp"
#include "radio/correlator/gains.hpp"
#include "radio/correlator/iers.hpp"
#include "radio/correlator/layout_file.hpp"
#include "radio/correlator/recording.hpp"
#include "radio/correlator/table.hpp"
#include "radio/correlator/utc.hpp"

namespace tidelock::cli {
namespace {

using Texts = std::vector<std::string>;

struct Options {
  radio::Design design = {.scan_step = 1};
  std::size_t inputs = 0;
  double radius_m = 500;
  std::string layout;
  std::vector<double> bands;
  bool has_frequency = false;
  double most_delay_loss_percent = 2;
  std::optional<radio::LayoutFrame> frame;
  Texts site;
  std::optional<double> dish_m;
  std::vector<double> feed_angles;
  std::string start;
  std::optional<double> dut1_s;
  std::string iers;
  std::size_t days = radio::kDefaultDays;
  Texts centre;
  std::string schedule;
  std::string gains;
  std::string orders;
  radio::Notes notes = radio::Notes::doubted;
  std::optional<double> flag_silent_s;
  bool simulate = false;
  bool record = false;
  std::string sky;
  std::string mount;
  ProductFlags products;
  Texts plugins;
  Texts voltage_stages;
  Texts spectrum_stages;
  Texts array_stages;
  Texts triggers;
};

std::optional<radio::Site> parse_site(const Texts& words) {
  if (words.empty()) return std::nullopt;
  return radio::Site{radio::parse_latitude(words[0]), radio::parse_longitude(words[1]),
                     words.size() > 2 ? radio::number_in<double>(words[2]) : 0};
}

// The defaults are for a made-up array. With a real one, each would give a sound graph and a night of wrong delays.
void check_real_array(const Options& options, const radio::LayoutFile& file) {
  if (options.simulate) return;
  Texts lacks;
  const bool is_real = !options.layout.empty();
  const std::string& telescope = options.design.telescope;
  if (!file.site && (is_real || (!telescope.empty() && radio::title_of(telescope) != "mwa")))
    lacks.push_back(
        fmt::format("where {} is, with --site LAT,LON,HEIGHT", telescope.empty() ? "the array" : telescope));
  if (is_real && options.start.empty()) lacks.emplace_back("when round 0 is sampled, with --start");
  if (is_real && !options.dut1_s && options.iers.empty())
    lacks.emplace_back("how far the Earth has turned, with --iers finals2000A.all or --dut1 SECONDS");
  radio::insist(lacks.empty(), fmt::format("say {}", fmt::join(lacks, "; and ")));
}

// One number is a count: no band's frequency is so low.
void plan_bands(const std::vector<double>& bands, bool has_frequency, radio::Design& design) {
  radio::Observation& first = design.observation;
  if (bands.size() == 1 && bands[0] >= 1 && bands[0] <= radio::kMaxBands && bands[0] == std::floor(bands[0])) {
    while (design.bands() < static_cast<std::size_t>(bands[0]))
      design.higher_bands_hz.push_back(first.frequency_hz + static_cast<double>(design.bands()) * first.bandwidth_hz);
  } else if (!bands.empty()) {
    radio::insist(!has_frequency, "give --bands a count and the first's --frequency, or else all their frequencies");
    first.frequency_hz = bands[0];
    design.higher_bands_hz.assign(bands.begin() + 1, bands.end());
  }
}

void check_made_spectra(const Options& options, const radio::Design& design, const radio::Correlator& correlator) {
  double apart_s = 0;
  for (const double seconds : {0.0, design.observation.lasts_seconds()}) {
    std::vector<double> delays_s;
    for (const radio::Station& antenna : design.layout) {
      for (const radio::SignalDelay& late : std::span(antenna.late).first(design.polarisations))
        delays_s.push_back(late.delay_s + late.rate * seconds);
    }
    const auto [least, most] = std::ranges::minmax(delays_s);
    apart_s = std::max(apart_s, most - least);
  }
  const double percent = 100 * radio::loss_of_made_spectra(correlator, apart_s);
  radio::insist(
      percent <= options.most_delay_loss_percent,
      fmt::format(
          "in channels of {:g} Hz, a delay could cost a baseline {:.1f}% of its flux; take each "
          "channel for one of the --bands, give a rate fewer --days, or if your fields keep the delays short, give "
          "--most-delay-loss {}",
          correlator.channel_width_hz(), percent, std::ceil(percent)));
}

void plan_array(const Options& options, radio::Design& design) {
  radio::insist(!options.layout.empty() || options.inputs != 0, "give --inputs N, or --layout FILE");
  const std::optional<radio::Site> site = parse_site(options.site);
  const radio::LayoutFile file =
      options.layout.empty()
          ? radio::LayoutFile{radio::spiral_layout(options.inputs, options.radius_m), site}
          : radio::parse_layout(read_file(options.layout), options.layout, site, options.frame, options.notes);
  design.layout = file.antennas;
  if (!file.other_titles.empty())
    fmt::print(stderr, "these columns of the layout are not applied, unless by --source: {}\n",
               fmt::join(file.other_titles, ", "));
  if (design.telescope.empty()) design.telescope = file.telescope;
  design.is_real_array = !options.layout.empty() && !options.simulate;
  check_real_array(options, file);
  design.dishes_m = options.dish_m || file.dishes_m.empty() ? std::vector{options.dish_m.value_or(1)} : file.dishes_m;
  radio::Observation& observation = design.observation;
  if (!options.start.empty()) observation.start = radio::parse_utc(options.start);
  observation.dut1_s = options.dut1_s.value_or(0);
  radio::insist(std::abs(observation.dut1_s) <= 1, "give --dut1, which is UT1 - UTC, in seconds; it is never over 1");
  if (!options.iers.empty()) radio::orient_by_iers(read_file(options.iers), options.iers, observation);
  if (file.site) {
    observation.latitude_deg = file.site->latitude_deg;
    observation.longitude_deg = file.site->longitude_deg;
    observation.height_m = file.site->height_m;
  }
  design.feeds = options.feed_angles.empty() ? radio::feeds_of(design.telescope)
                                             : radio::FeedAngles{options.feed_angles[0], options.feed_angles[1]};
  // The simulated feeds do not turn against the sky.
  design.mount = !options.mount.empty() ? options.mount : options.simulate ? "equatorial" : "alt-az";
  plan_bands(options.bands, options.has_frequency, design);
  options.products.apply(design);
  radio::complete(design, options.days);
  if (options.gains.empty()) return;
  design.gains = radio::parse_gains(read_file(options.gains), options.gains, design.input_names(),
                                    design.bands() * design.transform().channels, options.notes);
}

void plan_sky(const Options& options, radio::Design& design) {
  if (!options.centre.empty()) {
    design.scans = {radio::make_scan(0, "centre", radio::parse_direction(options.centre[0], options.centre[1]),
                                     radio::Intent::target, design.observation)};
  }
  if (!options.schedule.empty()) {
    design.scans = radio::parse_schedule(read_file(options.schedule), options.schedule, design.clock(), options.notes);
  }
  for (auto scan = design.scans.begin(); scan != design.scans.end(); ++scan) {
    std::string doubt = doubt_about(*scan, scan->from, design.clock());
    if (doubt.empty() && scan + 1 != design.scans.end()) doubt = doubt_about(*scan, scan[1].from, design.clock());
    if (!doubt.empty()) fmt::print(stderr, "warning: {}\n", doubt);
  }
  if (!options.simulate) return;
  design.simulated = options.sky.empty() ? radio::default_sky(radio::first_centre(design.scans))
                                         : radio::parse_sky(read_file(options.sky), options.sky);
}

// Each is NAME[:PARAMS], for an array stage NAME:BYTES[:PARAMS], and for a trigger NAME[@FOLLOWS][:PARAMS].
enum class Place { lane, array, trigger };
std::vector<radio::UserStage> find_stages(const Texts& texts, Place place, const Catalog& catalog) {
  const bool of_array = place == Place::array;
  std::vector<radio::UserStage> stages;
  for (std::string rest : texts) {
    const auto next_part = [&] {
      const std::string part = rest.substr(0, rest.find(':'));
      rest.erase(0, part.size() + 1);
      return part;
    };
    const std::string head = next_part();
    const std::string name = place == Place::trigger ? head.substr(0, head.find('@')) : head;
    if (!catalog.find(name))
      throw BadInput(fmt::format("there is no stage '{}'; {}", name, suggest(name, catalog.names())));
    radio::insist(!of_array || !rest.empty(),
                  fmt::format("write {}:BYTES, with the bytes that it gives for each channel", name));
    const std::size_t bytes = of_array ? radio::number_in<std::uint32_t>(next_part()) : 0;
    stages.push_back({*catalog.find(name), rest, bytes, head.substr(std::min(head.size(), name.size() + 1))});
  }
  return stages;
}

// The graph may be saved anywhere, so it has the plugins' whole paths.
Catalog plan_stages(const Options& options, radio::Design& design) {
  Catalog catalog = built_in_stages();
  for (const std::string& path : options.plugins) {
    const Buffer code(read_file(path));
    load_plugin({path, sha256(code.view()), code}, catalog);
    design.plugins.push_back(std::filesystem::absolute(path));
  }
  design.voltage_stages = find_stages(options.voltage_stages, Place::lane, catalog);
  design.spectrum_stages = find_stages(options.spectrum_stages, Place::lane, catalog);
  design.array_stages = find_stages(options.array_stages, Place::array, catalog);
  design.triggers = find_stages(options.triggers, Place::trigger, catalog);
  return catalog;
}

// A receiver can tell silence from lateness. Any other source may only be late, and is waited for.
double default_flag_silent_s(const std::string& source) {
  return Source::from_command(source).kind == SourceKind::receiver ? 1 : 0;
}

int print_graph(const Options& options) {
  radio::Design design = options.design;
  design.flag_silent_s = options.flag_silent_s ? *options.flag_silent_s : default_flag_silent_s(design.source);
  plan_array(options, design);
  if (!options.orders.empty()) {
    radio::obey_from_the_start(
        options.orders, [](const std::string& path) { return read_file(path); }, radio::Lasting::until_replaced,
        design);
  }
  plan_sky(options, design);
  const Catalog catalog = plan_stages(options, design);
  const std::string refusal = why_receiver_is_refused(Source::from_command(design.source));
  radio::insist(refusal.empty(), refusal);
  design.source = with_source_settings(design.source, design.is_channelised);
  radio::insist(!options.record || options.orders.empty(), "a recording takes no orders; give them to its guests");
  if (options.record) return fmt::print("{}", radio::write_recording(design)), 0;
  const Graph graph = options.products.write(design, catalog);
  const auto correlator = radio::Correlator::in(graph);
  if (design.is_channelised) check_made_spectra(options, design, correlator);
  write_fully(STDOUT_FILENO, std::as_bytes(std::span(graph.text)));
  fmt::print(stderr, "{} nodes, {} links, {:g} rounds/s; K integrations take {} + {} K rounds\n", graph.nodes.size(),
             graph.links.size(), graph.rate, correlator.first_slice(0), correlator.integration_rounds);
  if (!design.simulated) options.products.processor.warn(graph, catalog, graph.rate);
  if (correlator.outputs.size() > 1)
    fmt::print(stderr, "each sub-band has an output: {}\n", fmt::join(correlator.outputs, ", "));
  return 0;
}

void define_array(CLI::App& app, Options& options) {
  radio::Design& design = options.design;
  auto* inputs = app.add_option("--inputs,--antennas", options.inputs, "How many antennas, on a spiral")
                     ->check(CLI::Range(std::size_t{2}, radio::kMaxInputs));
  app.add_option("--radius", options.radius_m, "Of the spiral, in metres")->capture_default_str()->needs(inputs);
  auto* layout =
      app.add_option(
             "--layout", options.layout,
             "Or a file with a line for each: name, metres east, north, up; or in the ITRF, with a header, or CASA's")
          ->excludes(inputs);
  app.add_option_function<std::string>(
         "--layout-frame", [&options](const std::string& word) { options.frame = radio::kLayoutFrames.at(word); },
         "What its numbers are, if it does not say; wgs84 is latitude, longitude, height")
      ->check(CLI::IsMember(radio::kLayoutFrames))
      ->needs(layout);
  app.add_option("--site", options.site, "In degrees and metres; a --layout needs it, unless it has its own")
      ->delimiter(',')
      ->expected(2, 3)
      ->type_name("LAT,LON[,HEIGHT]");
  app.add_option("--polarisations", design.polarisations, "With 2, an antenna has the feeds NAME_x and NAME_y")
      ->capture_default_str();
  app.add_option("--mount", options.mount, "For the Measurement Set; by default, alt-az")
      ->check(CLI::IsMember({"alt-az", "equatorial", "x-y"}));
  app.add_option("--telescope", design.telescope,
                 "Its name, for the same; by default, the nearest that casacore knows");
  app.add_option("--dish", options.dish_m,
                 "The antennas' diameter in metres, for the same; by default, the layout's, or 1");
  app.add_option("--feed-angles", options.feed_angles,
                 "In degrees from north through east; by default 0,90, or 90,0 for a --telescope such as MWA")
      ->delimiter(',')
      ->expected(2)
      ->type_name("X,Y");
  app.add_option("--frequency", design.observation.frequency_hz, "In Hz: the band's middle, or with --real its foot")
      ->capture_default_str()
      ->each([&options](const std::string&) { options.has_frequency = true; });
  app.add_option("--bandwidth", design.observation.bandwidth_hz, "In Hz")->capture_default_str();
  app.add_flag("--real", design.real, "The antennas sample real voltages, at twice the bandwidth");
  app.add_option("--gains", options.gains, "A file with lines of ANTENNA CHANNEL[-LAST] GAIN [PHASE]");
  app.add_option("--orders", options.orders, "A file of `correct` and `gains`, which hold from the first round")
      ->type_name("FILE");
  app.add_flag_callback(
      "--ignore-notes", [&options] { options.notes = radio::Notes::ignored; },
      "The comments and other columns of the layout, schedule and gains say nothing of their order or units");
}

void define_streams(CLI::App& app, Options& options) {
  radio::Design& design = options.design;
  app.add_option("--bands", options.bands, "How many lie side by side, from --frequency up; or each one's frequency")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("N|HZ,HZ,...");
  app.add_option("--board-inputs", design.boarding.inputs, "How many inputs share a stream, and so a feed")
      ->capture_default_str();
  app.add_option("--board-bands", design.boarding.bands, "How many bands do; by default, all");
  app.add_option("--packet-samples", design.boarding.packet_samples,
                 "How many samples a board's packet has of each input and band; by default, a round's");
  auto* channelised =
      app.add_flag("--channelised", design.is_channelised, "The antennas send spectra of --channels, not voltages");
  app.add_option("--most-delay-loss", options.most_delay_loss_percent, "Of its flux, that this may cost a baseline")
      ->type_name("PERCENT")
      ->capture_default_str()
      ->needs(channelised);
}

void define_night(CLI::App& app, Options& options) {
  radio::Design& design = options.design;
  app.add_option("--start", options.start,
                 "When round 0 is sampled, in UTC; a --layout needs it. Otherwise, 2027-01-01T00:00:00");
  auto* centre = app.add_option("--centre", options.centre, "Of the one field, J2000, in degrees; by default, overhead")
                     ->delimiter(',')
                     ->expected(2)
                     ->type_name("RA,DEC");
  app.add_option("--schedule", options.schedule, fmt::format("Or a file with lines of {}", radio::kScanForms))
      ->excludes(centre);
  auto* iers = app.add_option("--iers", options.iers, "The IERS's finals2000A.all; a --layout needs that, or --dut1")
                   ->type_name("FILE");
  app.add_option("--dut1", options.dut1_s, "Or UT1 - UTC, in seconds, from IERS Bulletin A")->excludes(iers);
  app.add_option("--polar-motion", design.observation.polar_motion_arcsec, "In arcseconds, from the same")
      ->delimiter(',')
      ->type_name("X,Y")
      ->excludes(iers);
  app.add_option("--days", options.days, "How long the delay model lasts. A run goes no further")
      ->capture_default_str()
      ->check(CLI::Range(1, 400));
  // Lets an operator change scans and gains during a run; there is no speed to measure. Off, since it adds a feed that
  // every round waits for. Turn it on for a night that will need orders. See journal/observatory/operators-orders.md.
  app.add_flag("--control", design.control, "Add a control feed, so that `operate` can change scans and gains");
  app.add_option("--lead", design.lead_s, "Seconds by which that is ahead of the antennas")->capture_default_str();
  // Keeps a dead antenna from stalling the graph; the time that this saves was not measured. Off unless the source
  // listens for packets, since samples that come after their flags are lost. Turn it on for any other live antennas.
  // See journal/observatory/a-silent-antenna.md.
  app.add_option("--flag-silent", options.flag_silent_s,
                 "For how long a silent antenna may hold the graph up; 0 for ever. By default 1 if the source is a "
                 "receiver, and else 0")
      ->type_name("SECONDS")
      ->check((CLI::Range(1.0, 1e6) | CLI::IsMember({"0"})).description(""));
  app.add_flag("--record", options.record, "Write only the feeds, for correlators to follow with submit --feeds-of");
  auto* simulate = app.add_flag("--simulate", options.simulate, "Make the antennas sky stages, not logged feeds");
  app.add_option("--sky", options.sky, "The sources, as JSON; by default, three near the centre")->needs(simulate);
  app.add_option("--seed", design.seed, "Of the simulated noise")->needs(simulate);
  auto* source =
      app.add_option("--source", design.source,
                     "What the cluster starts to supply each antenna, such as 'tidelock receive --listen "
                     "{239.10.0.1+input}:7148 --sender {10.8.0.1+antenna}'; also with {polarisation}, and the "
                     "layout's columns")
          ->type_name("COMMAND")
          ->excludes(simulate);
  app.add_flag_function(
         "--standby,!--no-standby", [&design](std::int64_t count) { design.standby = count > 0; },
         "Keep a second one running where each feed would go next; by default, if it listens to multicast")
      ->needs(source);
}

void define_graph(CLI::App& app, Options& options) {
  radio::Design& design = options.design;
  options.products.add_to(app);
  app.add_option("--frame", design.frame_bytes,
                 "Of an antenna; by default 32 for each channel, or 4096 with --zoom or over 4096 channels")
      ->type_name("BYTES");
  app.add_option("--machines", design.machines, "How many to spread the corner turn over")
      ->check(CLI::Range(1, 100'000));
  app.add_option("--engines", design.engines,
                 "How many nodes cross-multiply; by default, enough for real time and the machines");
  app.add_option("--outputs", design.outputs,
                 "How many sub-bands to save apart; by default 1, unless that would be a funnel");
  app.add_option("--spare-delay", design.spare_delay, "The most that corrections may delay by, in samples")
      ->capture_default_str();
  auto* latency =
      app.add_option(
             "--latency", design.latency_s,
             "From antenna to output. Links hide stumbles of half that; with --machines it is up to 3 by default")
          ->type_name("SECONDS");
  app.add_option("--delay", design.delay, "Or the same for every link; by default, half its bound")->excludes(latency);
  app.add_option("--bound", design.bound, "Likewise; by default, twice its delay")->excludes(latency);
  const auto add_list = [&](const char* name, Texts& texts, const char* form, const char* help) {
    app.add_option(name, texts, help)->type_name(form)->allow_extra_args(false);
  };
  add_list("--plugin", options.plugins, "FILE", "That has stages of your own");
  add_list("--voltage-stage", options.voltage_stages, "NAME[:PARAMS]", "Run it before each filter bank");
  add_list("--spectrum-stage", options.spectrum_stages, "NAME[:PARAMS]", "Run it after each filter bank");
  add_list("--array-stage", options.array_stages, "NAME:BYTES[:PARAMS]",
           "Run it on all inputs' spectra, and save its BYTES for each channel as output NAME");
  add_list("--trigger", options.triggers, "NAME[@FOLLOWS][:PARAMS]",
           "Run it on a beam, an array stage or else all channels, and save its events for `tidelock trigger`");
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  define_array(app, *options);
  define_streams(app, *options);
  define_night(app, *options);
  define_graph(app, *options);
  return [options] { return print_graph(*options); };
}

const Command kCommand(Group::radio, "correlator", "Print the graph file of a radio correlator", define);

}  // namespace
}  // namespace tidelock::cli
