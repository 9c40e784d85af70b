#include "linux/archive/worker_process.hpp"

#include <csignal>

#include "archive/worker_messages.hpp"
#include "linux/network/tcp_connection.hpp"

namespace tidelock {
namespace {

class WorkerConnection final : public Endpoint {
 public:
  WorkerConnection(EventLoop& loop, Fd socket, std::shared_ptr<Process> process)
      : socket_(loop, std::move(socket), true, std::nullopt), process_(std::move(process)) {
    socket_.on_message = [this](Message message) { deliver(std::move(message)); };
    socket_.on_close = [this](const std::string& reason) { close(reason); };
  }
  ~WorkerConnection() override { release(); }

  void send(std::uint8_t type, Buffer head, Buffers body) override { socket_.send(type, head, std::move(body)); }
  std::size_t queued_bytes() const override { return socket_.queued_bytes(); }
  bool may_write() const override { return true; }

 private:
  void release() override { process_->signal(SIGKILL); }

  TcpConnection socket_;
  std::shared_ptr<Process> process_;
};

}  // namespace

WorkerProcesses::~WorkerProcesses() {
  for (const auto& process : processes_) process->signal(SIGKILL);
}

ConnectionPtr WorkerProcesses::start() {
  std::array<int, 2> ends{};
  or_fail(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()), "make a socket");
  Fd ours(ends[0]);
  const Fd theirs(ends[1]);
  ProcessOptions options{.argv = {self_exe(), "archive-worker"}, .program = kRunningProgram, .fds = {theirs.get()}};
  options.argv.insert(options.argv.end(), cluster_arguments_.begin(), cluster_arguments_.end());
  processes_.push_back(std::make_shared<Process>(loop_, options, [this](ExitStatus) {
    processes_.remove_if([](const auto& process) { return !process->running(); });
  }));
  return std::make_unique<WorkerConnection>(loop_, std::move(ours), processes_.back());
}

void WorkerProcesses::adopt(Incarnation self, ConnectionPtr caller) {
  ConnectionPtr worker;
  try {
    if (caller->may_write()) worker = start();
  } catch (const Failure&) {
    return;  // The command tries again, and gets on without this machine meanwhile.
  }
  if (!worker) return;
  Session& session = sessions_.add(std::move(caller));
  session.worker = std::move(worker);
  const auto pass_to = [](Connection& to) {
    return [&to](const Message& message) { to.send(message.type, message.head, {message.body}); };
  };
  session.connection->on_message = [self, pass = pass_to(*session.worker)](const Message& message) {
    well_formed(message.type != archive::Job::kType || expect<archive::Job>(message).to == self,
                "a job that is meant for another agent");
    pass(message);
  };
  session.worker->on_message = pass_to(*session.connection);
  session.worker->on_close = [this, &session](const std::string&) { sessions_.close(session); };
}

}  // namespace tidelock
