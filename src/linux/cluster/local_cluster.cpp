#include "linux/cluster/local_cluster.hpp"

#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>

#include "cluster/records.hpp"
#include "linux/cluster/last_status.hpp"
#include "linux/disk/private_folder.hpp"
#include "linux/disk/stored_plans.hpp"
#include "linux/etcd/unix_url.hpp"
#include "linux/network/socket.hpp"
#include "linux/streams/stream_places.hpp"

namespace tidelock {
namespace {

constexpr const char* kUnansweredMark = "etcd.new";  // Until the folder's etcd has first answered.
constexpr const char* kNoTrimsMark = "no-trims";     // Among the sockets, which are made anew at each start.
constexpr Duration kEtcdStartTimeout = 60s;
constexpr Duration kEtcdPollPeriod = 10ms;
constexpr Duration kReceiversPeriod = 50ms;
// It dies on a full disk, and nothing can be deleted without it. Its log grows by 64 MB at a time.
constexpr std::uintmax_t kEtcdRoom = 96 * kMiB;
// etcd takes a socket's name only in the form of HOST:PORT, and makes it in its working directory.
constexpr const char* kClientSocket = "client:0";
constexpr const char* kPeerSocket = "peer:0";

void save(Folder& folder, const std::string& name, std::string content, mode_t mode) {
  if (folder.replace(name, {Buffer(std::move(content))}, mode) == DiskResult::ok) return;
  throw Failure(fmt::format("cannot write {}: {}", (folder.path() / name).string(), error_text()));
}

std::filesystem::path claim(const std::filesystem::path& dir) {
  check_format_of_cluster(dir);
  make_private(dir);
  return dir;
}

ClusterKey lock_and_load_key(Folder& folder) {
  if (!folder.try_lock()) {
    throw Failure(fmt::format("the folder {} is in use by another run; stop that, or choose another folder",
                              folder.path().string()));
  }
  if (!exists(folder.path() / "key")) save(folder, "key", new_key_file(), 0600);
  return ClusterKey::load(folder.path() / "key");
}

// etcd asks its callers for nothing, so this folder's mode is all that keeps other users out.
std::filesystem::path make_socket_folder(const std::filesystem::path& dir) {
  const std::filesystem::path folder = etcd_socket_in(dir).parent_path();
  remove_all(folder);
  or_fail(mkdir(folder.c_str(), 0700), "make " + folder.string());
  return folder;
}

// A socket that is bound but does not listen lets an agent have the port, while the kernel offers it to nobody else.
Fd reserve_port() {
  Fd fd(or_fail(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "reserve a port"));
  const sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  or_fail(bind(fd.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), "reserve a port");
  const int yes = 1;
  or_fail(setsockopt(fd.get(), SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes), "reserve a port");
  return fd;
}

// Gives an address with a definite port, so that the page stays where it is when its agent restarts.
Address settle_port(const Address& wanted, Fd& reserved) {
  if (wanted.empty()) return fmt::format("127.0.0.1:{}", local_port(reserved = reserve_port()));
  const std::uint16_t port = local_port(listen_on(wanted));
  return HostPort{HostPort::parse(wanted)->host, port}.text();
}

}  // namespace

std::set<std::size_t> LocalCluster::machines_in(const std::filesystem::path& dir) {
  std::set<std::size_t> present;
  for (const std::filesystem::path& path : entries_of(dir)) {
    const std::string name = path.filename();
    const std::size_t number = std::strtoul(name.c_str() + 1, nullptr, 10);
    if (name == fmt::format("m{}", number) && is_directory(path)) present.insert(number);
  }
  return present;
}

bool LocalCluster::is_unused(const std::filesystem::path& dir) {
  return std::ranges::all_of(entries_of(dir), [](const std::filesystem::path& path) {
    const std::string name = path.stem();
    return name == "key" || name == "sockets" || name == "etcd" || name == "etcd.url";
  });
}

LocalCluster::LocalCluster(EventLoop& loop, Options options)
    : loop_(loop),
      options_(std::move(options)),
      folder_(claim(options_.dir)),
      key_(lock_and_load_key(folder_)),
      sockets_(make_socket_folder(options_.dir)),
      etcd_url_(unix_url(etcd_socket_in(options_.dir))) {
  prctl(PR_SET_CHILD_SUBREAPER, 1);  // A dead agent's nodes become ours, so that we can wait for them to be gone.
  options_.http = settle_port(options_.http, page_port_);
  // One that was killed as it first made its files never starts again.
  if (exists(options_.dir / kUnansweredMark) && is_unused(options_.dir)) remove_all(options_.dir / "etcd");
  if (!exists(options_.dir / "etcd")) save(folder_, kUnansweredMark, "", 0666);
  save(folder_, "etcd.url", etcd_url_ + "\n", 0666);
  if (options_.hold_trims)
    or_fail(mknod((sockets_ / kNoTrimsMark).c_str(), S_IFREG | 0600, 0), "write in " + sockets_.string());
  start_etcd();
  keep_last_counts(options_.dir);
  probe_.emplace(loop_, EtcdAccess{unix_url(sockets_ / kClientSocket)}, key_);
  await_etcd(loop_.now() + kEtcdStartTimeout);
}

LocalCluster::~LocalCluster() {
  for (const Service& service : services_) {
    if (const Process* process = service.process()) process->signal(SIGKILL);
  }
  // These first write what their receivers have heard to the disk.
  for (const auto& [name, service] : receivers_) {
    if (const Process* process = service.process()) process->end();
  }
  for (const auto& [name, service] : receivers_) {
    siginfo_t ending{};
    if (const Process* process = service.process()) waitid(P_PID, process->pid(), &ending, WEXITED | WNOWAIT);
  }
  std::error_code ignored;
  remove_all(sockets_, ignored);  // Some ways to copy a folder fail at a socket.
}

void LocalCluster::start_etcd() {
  const std::string clients = fmt::format("unix://{}", kClientSocket);
  const std::string peers = fmt::format("unix://{}", kPeerSocket);
  const std::vector<std::string> argv{
      "etcd", "--name=local", "--data-dir=../etcd", "--listen-client-urls=" + clients,
      "--advertise-client-urls=" + clients, "--listen-peer-urls=" + peers, "--initial-advertise-peer-urls=" + peers,
      "--initial-cluster=local=" + peers, "--logger=zap", "--log-level=warn",
      // It waits out an election at every start, and alone it cannot lose one to a short timeout.
      "--heartbeat-interval=10", "--election-timeout=50",
      // By default it keeps 100,000 writes in memory, and replays them at a start.
      "--snapshot-count=1000", "--max-wals=2",
      // Under exactly its default of 2 GiB, etcd maps 10 GiB.
      "--quota-backend-bytes=2200000000"};
  // Settings in the environment are meant for some other etcd.
  const auto inherits = [](std::string_view setting) {
    return !setting.starts_with("ETCD_") || setting.starts_with("ETCD_UNSUPPORTED_ARCH=");
  };
  try {
    // An etcd that was killed leaves its socket behind, and the next would take it to be in use.
    start_service("etcd", {.argv = argv, .folder = sockets_, .inherits = inherits},
                  [this] { unlink((sockets_ / kClientSocket).c_str()); });
  } catch (const Failure& error) {
    throw Failure(fmt::format("{}; on Debian, install it with `apt-get install etcd-server`", error.what()));
  }
}

// The record names the ports of agents that are gone, or that still serve the folder that this is a copy of, under the
// same key. Whoever dialled them would be obeyed, so nobody gets to see it until they are struck out. That decides
// nothing, and leaves the history where it was for the disks to judge.
void LocalCluster::await_etcd(Time deadline) {
  probe_->get(kClusterKey, kAbsent, [this, deadline](const std::optional<Stored>& stored) {
    if (!stored) return try_etcd_again(deadline);
    if (stored->revision == kAbsent) return open_etcd();
    ClusterRecord record = decode_record(stored->value);
    record.coordinator = {};
    for (Machine& machine : record.machines) machine.address.clear();
    probe_->put(kClusterKey, encode(record), stored->revision, [this, deadline](PutResult result, Revision) {
      result == PutResult::ok ? open_etcd() : try_etcd_again(deadline);
    });
  });
}

void LocalCluster::try_etcd_again(Time deadline) {
  if (loop_.now() > deadline) {
    throw Failure(fmt::format("{}; see {}", probe_->last_error(), (options_.dir / "etcd.log").string()));
  }
  loop_.after(kEtcdPollPeriod, life_.guard([this, deadline] { await_etcd(deadline); }));
}

void LocalCluster::open_etcd() {
  probe_.reset();
  remove(options_.dir / kUnansweredMark);
  const std::filesystem::path link = etcd_socket_in(options_.dir);
  or_fail(symlink(kClientSocket, link.c_str()), "make " + link.string());
  if (!options_.hold_agents) start_agents();
  Task{on_ready}();
}

void LocalCluster::let_trim() { remove(sockets_ / kNoTrimsMark); }

void LocalCluster::start_agents() {
  std::set<std::size_t> numbers = options_.others;
  for (std::size_t i = 0; i < options_.machines; ++i) numbers.insert(i);
  for (const std::size_t number : numbers) start_agent(fmt::format("m{}", number));
  receivers_starter_.emplace(loop_, kReceiversPeriod, [this, numbers] {
    for (const std::size_t number : numbers) start_receivers(fmt::format("m{}", number));
  });
}

// Only for a machine that has had a stream, since most have none.
void LocalCluster::start_receivers(const std::string& name) {
  if (receivers_.contains(name) || ::access((options_.dir / name / kStreamsFolder).c_str(), F_OK) < 0) return;
  const std::string& program = options_.agent_command.front();  // In Python, this process is another.
  const ProcessOptions process{.argv = {program, "receivers", "--dir", options_.dir / name},
                               .program = program == self_exe() ? kRunningProgram : nullptr,
                               .log = options_.dir / (name + ".log"),
                               .own_group = true,
                               .cleans_up = true};
  receivers_.try_emplace(name, loop_, name + "'s receivers", process,
                         [this](const std::string& why) { on_trouble(why); });
}

void LocalCluster::start_agent(const std::string& name) {
  std::vector<std::string> argv = options_.agent_command;
  argv.insert(argv.end(), {"--etcd", etcd_url_, "--key", options_.dir / "key", "--name", name, "--dir",
                           options_.dir / name, "--listen", "127.0.0.1:0"});
  std::error_code ignored;
  const std::uintmax_t spare = std::min(kEtcdRoom, space(options_.dir, ignored).capacity / 8);
  argv.insert(argv.end(), {"--spare-bytes", std::to_string(spare), "--no-receivers", "--any-wire"});
  if (options_.hold_trims) argv.insert(argv.end(), {"--hold-trims-while", sockets_ / kNoTrimsMark});
  if (name == "m0") argv.insert(argv.end(), {"--http", options_.http});
  start_service(name, {.argv = std::move(argv)});
}

// In a group of its own, so that Ctrl-C reaches only us, and an agent's nodes can be killed with it.
void LocalCluster::start_service(const std::string& name, ProcessOptions process, Task prepare) {
  process.log = options_.dir / (name + ".log");
  process.own_group = true;
  const auto report = [this](const std::string& message) { on_trouble(message); };
  services_.emplace_back(loop_, name, std::move(process), report, std::move(prepare));
}

}  // namespace tidelock
