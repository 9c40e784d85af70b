#include "linux/network/side_thread.hpp"

#include <atomic>

#include "linux/network/tcp_connection.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kMaxUndeliveredBytes = 64 * kMiB;  // From a reader.

std::size_t weight_of(const Message& message) { return kKiB + message.head.size() + message.body.size(); }

class Proxy final : public Endpoint {
 public:
  // `connect` runs on the side thread.
  Proxy(Loop& owner, EventLoop& side, bool may_write, std::function<ConnectionPtr()> connect)
      : side_(side), may_write_(may_write) {
    const auto arrive = life_.guard([this](const Message& message) {
      far_->undelivered_bytes -= weight_of(message);
      if (!closed()) deliver(message);
    });
    const auto end = life_.guard([this](const std::string& reason) { close(reason); });
    const auto progress = life_.guard([this] { report_progress(); });
    side.post([&owner, far = far_.get(), may_write, connect = std::move(connect), arrive, end, progress] {
      far->connection = connect();
      far->connection->on_message = [&owner, far, may_write, arrive](const Message& message) {
        const std::size_t undelivered = far->undelivered_bytes += weight_of(message);
        well_formed(may_write || undelivered <= kMaxUndeliveredBytes, "a flood of requests");
        owner.post(std::bind_front(arrive, message));
      };
      far->connection->on_progress = [&owner, progress] { owner.post(progress); };
      far->connection->on_close = [&owner, end](const std::string& reason) {
        owner.post(std::bind_front(end, reason));
      };
    });
  }
  ~Proxy() override { release(); }

  void send(std::uint8_t type, Buffer head, Buffers body) override {
    if (closed()) return;
    const std::size_t size = head.size() + Buffer::total_size(body);
    far_->unqueued_bytes += size;
    side_.post([far = far_.get(), type, head = std::move(head), body = std::move(body), size] {
      if (!far->connection) return;
      far->connection->send(type, head, body);
      far->queued_bytes = far->connection->queued_bytes();
      far->unqueued_bytes -= size;
    });
  }
  std::size_t queued_bytes() const override { return far_->unqueued_bytes + far_->queued_bytes; }
  bool may_write() const override { return may_write_; }

 private:
  // The side thread's. Tasks run in order, and the one that release() posts keeps it alive for all before it.
  struct Far {
    ConnectionPtr connection;
    std::atomic<std::size_t> undelivered_bytes = 0;
    std::atomic<std::size_t> unqueued_bytes = 0;
    std::atomic<std::size_t> queued_bytes = 0;
  };

  void release() override {
    side_.post([far = far_] { far->connection.reset(); });
  }

  EventLoop& side_;
  bool may_write_;
  std::shared_ptr<Far> far_ = std::make_shared<Far>();
};

}  // namespace

ConnectionPtr SideThread::adopt(Fd socket, bool may_write, const std::optional<SessionKeys>& keys) {
  const auto connect = [this, socket = std::make_shared<Fd>(std::move(socket)), may_write, keys] {
    return std::make_unique<TcpConnection>(loop_, std::move(*socket), may_write, keys);
  };
  return std::make_unique<Proxy>(owner_, loop_, may_write, connect);
}

ConnectionPtr SideThread::dial_for(EventLoop& owner, const ClusterKey& key, const Address& address, Lane lane) {
  return std::make_unique<TcpConnection>(owner, key.may_write(), [&](const TcpConnection::Dialed& dialed) {
    const std::uint64_t id = ++last_dial_;
    loop_.post([this, id, key, address, lane, dialed] {
      const auto done = [this, id, dialed](Fd socket, const std::string& reason) {
        owner_.post([dialed, socket = std::make_shared<Fd>(std::move(socket)), keys = dialers_.at(id).keys(), reason,
                     why = dialers_.at(id).rejection()] { dialed(std::move(*socket), keys, reason, why); });
      };
      dialers_.try_emplace(id, loop_, resolver_, dials_, key, address, lane, done);
    });
    return std::shared_ptr<void>(nullptr,
                                 life_.guard([this, id](void*) { loop_.post([this, id] { dialers_.erase(id); }); }));
  });
}

}  // namespace tidelock
