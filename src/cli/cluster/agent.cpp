#include "agent/agent.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <tidelock/processor.hpp>

#include "cli/command.hpp"
#include "cli/common/cluster_options.hpp"
#include "linux/archive/worker_process.hpp"
#include "linux/cluster/monitor.hpp"
#include "linux/disk/file_disk.hpp"
#include "linux/disk/private_folder.hpp"
#include "linux/disk/stored_plans.hpp"
#include "linux/etcd/signed_store.hpp"
#include "linux/host/linux_host.hpp"
#include "linux/network/handshake.hpp"
#include "linux/network/listener.hpp"
#include "linux/os/cores.hpp"
#include "linux/os/freed_memory.hpp"
#include "linux/os/host_id.hpp"
#include "linux/os/limits.hpp"
#include "linux/os/memory_reserve.hpp"

namespace tidelock::cli {
namespace {

struct Options {
  EtcdAccess etcd;
  std::string key_file;
  std::string name;
  std::string rack;
  std::string dir;
  std::string listen;
  std::string advertise;
  std::string http = "127.0.0.1:0";
  Bandwidth bandwidth;
  std::uint64_t spare_bytes = 0;
  bool coordinate_only = false;
  bool no_pinning = false;
  bool no_encrypt = false;
  bool no_receivers = false;
  bool any_wire = false;
  std::string hold_trims;
};

Address advertised(const Options& options, std::uint16_t port) {
  std::string host =
      options.advertise.empty() ? options.listen.substr(0, options.listen.rfind(':')) : options.advertise;
  if (host.empty() || host == "0.0.0.0" || host == "[::]") {
    std::array<char, 256> name{};
    gethostname(name.data(), name.size() - 1);
    host = name.data();
  }
  return fmt::format("{}:{}", host, port);
}

// Where a browser finds the page, of an agent that other machines reach at `advertised`.
std::string page_url(HostPort http, const Fd& socket, const Address& advertised) {
  if (http.host.empty() || http.host == "0.0.0.0" || http.host == "::")
    http = HostPort::parse(advertised).value_or(http);
  return "http://" + HostPort{http.host, local_port(socket)}.text();
}

int serve(const Options& options) {
  constexpr std::size_t kLeastDescriptors = 256;
  constexpr std::size_t kLongestName = 255;
  if (options.name.empty()) throw BadInput("--name is empty; give each machine a name of its own");
  // Every machine's are in the cluster's record, which is one value in etcd.
  if (std::max({options.name.size(), options.rack.size(), options.advertise.size()}) > kLongestName)
    throw BadInput(fmt::format("--name, --rack and --advertise may have at most {} characters", kLongestName));
  const std::optional<HostPort> with_port = HostPort::parse(options.advertise);
  if (with_port && with_port->text() == options.advertise)
    throw BadInput(
        fmt::format("--advertise takes a host with no port, since that is --listen's; give {}", with_port->host));
  const ClusterKey key = ClusterKey::load(options.key_file);
  if (!key.may_write()) throw BadInput("an agent needs the cluster's full key, and this one is read-only");
  require_descriptors(kLeastDescriptors);
  grow_descriptor_table();
  check_format_of_machine(options.dir);
  make_private(options.dir);
  allow_plain_peers(options.no_encrypt);
  keep_freed_memory();
  keep_memory_in_reserve();
  std::signal(SIGPIPE, SIG_IGN);

  EventLoop loop;
  // The signals must be blocked before any thread starts.
  for (const int signal : {SIGINT, SIGTERM}) loop.on_signal(signal, [&] { loop.stop(); });
  FileDisk disk(loop, options.dir, options.spare_bytes);
  SignedStore store(loop, options.etcd, key);
  TcpNetwork network(loop, key);
  const std::vector<std::string> arguments = cluster_arguments({.etcd = options.etcd, .key_file = options.key_file});
  LinuxHost host(loop, key, options.etcd, options.key_file, options.dir);
  if (!options.no_receivers) host.start_receivers_when_missing();
  WorkerProcesses workers(loop, arguments);
  EventLoop door_loop;  // So that strangers cost the agent's loop nothing.
  Listener listener(door_loop, key, options.listen);
  if (options.no_encrypt) listener.waive_encryption();
  for (const Lane lane : {Lane::control, Lane::log, Lane::checkpoint, Lane::echo, Lane::archive, Lane::stripe}) {
    listener.route(lane, network);
  }
  listener.route(Lane::frames, host.relay_network());

  const Address address = advertised(options, listener.port());
  network.set_own_address(address);
  Fd http_socket = listen_on(options.http);
  const HostPort http = *HostPort::parse(options.http);
  const std::string page = page_url(http, http_socket, address);
  spdlog::info("machine {} listens on {}, and has its page and metrics at {}", options.name, address, page);
  const std::uint64_t core_set = options.no_pinning || options.coordinate_only ? 0 : name_of_cores();
  const auto holds_trims = [&] { return !options.hold_trims.empty() && access(options.hold_trims.c_str(), F_OK) == 0; };
  Agent agent(loop, network, disk, store, host,
              {.name = options.name,
               .address = address,
               .cores = options.coordinate_only ? 0 : usable_cores(),
               .pid = getpid(),
               .log_tuning = {.has_spare_memory = has_spare_memory},
               .page = page,
               .core_set = core_set,
               .bandwidth = options.bandwidth,
               .host = this_host(),
               .rack = options.rack,
               .processor = std::string(name_of(this_processor())),
               .holds_trims = holds_trims,
               .wire_version = options.any_wire ? std::uint8_t{0} : wire_version(),
               .tries_speed = true});
  network.serve(Lane::archive, std::bind_front(&WorkerProcesses::adopt, &workers, agent.incarnation()));
  const Monitor monitor(loop, key, std::move(http_socket), is_loopback(http.host), [&] {
    return Monitor::glance_at(agent.map(),
                              {options.name, disk.free_bytes(), agent.latencies(), agent.coordinator_lacks_store()});
  });
  loop.after(3s, [&] {
    if (agent.map().sequence() == 0 && !agent.is_barred())
      spdlog::error("cannot reach {}; still trying", store.last_error());
  });
  int ticks_as_a_twin = 0;  // A predecessor that has died is marked as down within one.
  const Ticker twins(loop, 5s, [&] {
    const MachineId id = agent.map().find_machine(options.name);
    const Machine* named = id != kNoMachine ? &agent.map().machines[id] : nullptr;
    const bool is_twin =
        named != nullptr && named->up && named->incarnation != agent.incarnation() && named->address != address;
    ticks_as_a_twin = is_twin ? ticks_as_a_twin + 1 : 0;
    if (ticks_as_a_twin == 2)
      spdlog::error("the agent at {} has the name {}, so this one takes no part; give each its own --name",
                    named->address, options.name);
  });
  const Ticker giving_back(door_loop, kGiveBackPeriod, give_back_freed_memory);
  const Ticker reserving(door_loop, kReservePeriod, keep_memory_in_reserve);
  const LoopThread door("listener", door_loop);
  loop.run();
  return 0;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  add_etcd_options(app, options->etcd)->required();
  app.add_option("--key", options->key_file, "The cluster's key")->required()->type_name("FILE");
  app.add_option("--name", options->name, "This machine's name, the same at every start")->required();
  app.add_option("--dir", options->dir, "Where to keep logs and checkpoints")->required()->type_name("DIR");
  app.add_option("--listen", options->listen, "The one port that it serves on")->required()->type_name("HOST:PORT");
  app.add_option("--advertise", options->advertise, "How other machines reach it")->type_name("HOST");
  app.add_option("--rack", options->rack, "Machines that name the same rack may fail together")->type_name("RACK");
  // Spares the cipher, which took 2 to 16% more CPU for the 900 nodes, and 14 to 40% for 8 logged feeds. Off, since
  // whoever can reach the port could take the cluster over. Turn it on only where no stranger has a login or a way onto
  // the network. See journal/clients/encrypting-between-machines.md and journal/bugs/214-local-user-takes-over.md.
  app.add_flag("--no-encrypt", options->no_encrypt,
               "Let all who can reach its port take the cluster over, to save CPU; give this to all agents or none");
  app.add_option("--http", options->http, "Where to serve the web page and /metrics (default: a free loopback port)")
      ->type_name("HOST:PORT");
  app.add_option("--network-mbit", options->bandwidth.network_mbit_s,
                 "Mbit/s that its network sustains each way; slower machines are given less")
      ->type_name("N");
  app.add_option("--disk-mb", options->bandwidth.disk_mb_s, "MB/s that its disk syncs, likewise")->type_name("N");
  // Leaves room for an etcd on the same disk; there is no speed to measure. Off, since it is room that logs cannot use.
  // `run` turns it on for its agents. See journal/bugs/533-full-disk-kills-the-folders-etcd.md.
  app.add_option("--spare-bytes", options->spare_bytes)->group("");
  // While that file exists, a paused run cannot trim what a command has come for; there is no speed to measure. Off,
  // since --retain then frees nothing. Commands that start a folder's cluster turn it on. See
  // journal/bugs/746-pin-trims-its-span.md.
  app.add_option("--hold-trims-while", options->hold_trims)->group("");
  // Leaves the wire out of the cluster's record, so that another release needs no `pause --undo`; there is no speed to
  // measure. Off, since one machine that was upgraded early could then lock the rest out. `run` turns it on, as it
  // starts all its agents itself. See journal/observatory/a-pause-for-an-upgrade.md.
  app.add_flag("--any-wire", options->any_wire)->group("");
  // Keeps the coordinator's work, 0.22 cores among 600 agents, apart from the frames; what that gains was not measured.
  // Off, since it takes a whole machine. Turn it on for one or two among hundreds. See
  // journal/clients/six-hundred-machines.md.
  app.add_flag("--coordinate-only", options->coordinate_only,
               "Take no nodes or logs, and be the coordinator while up; for hundreds of machines");
  // Lets a stage's own threads use other cores; that gain was not measured. Off, since a crowded machine's nodes made
  // 10,331 rounds/s when they took turns on cores, and 4,035 when the kernel scheduled them. Turn it on if a stage
  // starts threads. See journal/frames/cache-and-cores.md.
  app.add_flag("--no-pinning", options->no_pinning,
               "Never pin nodes to cores, however many there are; for stages with threads");
  // Leaves `tidelock receivers` to whatever starts this; there is no speed to measure. Off, since receivers would then
  // not run. The systemd unit turns it on. See journal/observatory/where-samples-wait.md.
  app.add_flag("--no-receivers", options->no_receivers, "Never start `tidelock receivers`; something else does");
  return [options] { return serve(*options); };
}

const Command kCommand(Group::cluster, "agent", "Be one machine of a cluster", define);

}  // namespace
}  // namespace tidelock::cli
