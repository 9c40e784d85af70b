#include "linux/archive/worker.hpp"

#include <sys/prctl.h>
#include <sys/resource.h>

#include "archive/series.hpp"
#include "archive/worker_messages.hpp"
#include "client/synthetic_feed.hpp"
#include "core/checksum.hpp"
#include "linux/archive/worker_process.hpp"
#include "linux/cluster/saved_observation.hpp"
#include "linux/disk/archive_folder.hpp"
#include "linux/network/tcp_connection.hpp"

namespace tidelock {
namespace {

using namespace archive;

constexpr int kNiceness = 19;  // A live run on this machine comes first.

class Worker {
 public:
  Worker() : command_(loop_, Fd(kWorkerSocket), true, std::nullopt) {
    command_.on_close = [](const std::string&) { _exit(0); };
    command_.on_message = [this](Message message) {
      inbox_.push_back(std::move(message));
      loop_.stop();
    };
  }

  void work(ClusterLocation cluster) {
    try {
      const auto job = next<Job>();
      if (job.machine != kNoMachine) setpriority(PRIO_PROCESS, 0, kNiceness);
      cluster.run.run = job.run;
      job.kind == Job::Kind::feed ? feed(cluster, job) : write(cluster, job);
    } catch (const BadInput& error) {
      send(command_, Unable{error.what(), true});
    } catch (const std::exception& error) {
      send(command_, Unable{error.what()});
    }
  }

 private:
  template <class M>
  M next() {
    while (inbox_.empty()) loop_.run();
    const Message message = std::move(inbox_.front());
    inbox_.pop_front();
    return expect<M>(message);
  }

  [[noreturn]] void write(const ClusterLocation& cluster, const Job& job) {
    ArchiveFolder folder(job.folder);
    if (job.kind == Job::Kind::scatter) create_directories(folder.path() / kUnfinishedPath);
    if (job.kind == Job::Kind::write && !folder.size(job.proof)) throw Failure("it does not see " + job.folder);
    std::optional<ClientSession> session;
    if (!cluster.is_stopped()) session.emplace(cluster.resolve().read_only(), &loop_).view().sit_on(job.machine);
    const auto observation = session ? served_observation(*session) : stored_observation(cluster.dir, cluster.run);
    // A cluster that `run` started ends with its run. The next worker then reads its folders.
    const Ticker watch(loop_, 1s, [&] { return session && cluster.is_stopped() ? _exit(0) : void(); });
    send(command_, Pulse{});
    for (;;) send(command_, PieceWritten{write_piece(*observation, folder, next<WritePiece>().piece)});
  }

  [[noreturn]] void feed(const ClusterLocation& cluster, const Job& job) {
    ArchiveFolder folder(job.folder);
    const Archive archive(folder, [&](const Files&, const Buffer& manifest) {
      if (sha256(manifest.view()) != job.proof) throw BadInput(job.folder + " holds another archive");
    });
    ClientSession session(cluster.resolve(), &loop_);
    session.await_observation();
    send(command_, Pulse{});
    const Ticker pulse(loop_, kPulsePeriod, [this] { send(command_, Pulse{}); });
    for (std::map<LogId, SyntheticFeed> feeds;;) {
      const std::vector<LogId> logs = next<FeedLogs>().logs;
      std::erase_if(feeds, [&](const auto& feed) { return std::ranges::count(logs, feed.first) == 0; });
      for (const LogId log : logs) {
        const LogLayout& layout = session.view().plan().logs.at(log);
        SeriesReader input(archive, input_path(layout.name), layout.frame_bytes);
        const auto source = [input](LogId, Round round, std::span<std::byte> frame) mutable {
          copy_bytes(input.at(round), frame.data());
        };
        feeds.try_emplace(log, session.view(), log, source, input.series().end);
      }
    }
  }

  EventLoop loop_;
  TcpConnection command_;
  std::deque<Message> inbox_;
};

}  // namespace

void work_on_archive(ClusterLocation cluster) {
  prctl(PR_SET_NAME, "tidelock");
  Worker().work(std::move(cluster));
}

}  // namespace tidelock
