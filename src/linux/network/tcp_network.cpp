#include "linux/network/tcp_network.hpp"

#include "linux/network/local_connection.hpp"
#include "linux/network/shared_bodies.hpp"
#include "linux/network/tcp_connection.hpp"
#include "linux/os/limits.hpp"

namespace tidelock {
namespace {

constexpr std::size_t kFewDials = 128;

// A process that has no thread or descriptor to spare does the work on its own loop.
bool try_to_start(std::optional<SideThread>& thread, Loop& owner, const char* name) {
  try {
    if (!thread) thread.emplace(owner, name);
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

}  // namespace

TcpNetwork::TcpNetwork(EventLoop& loop, const ClusterKey& key)
    : loop_(loop), key_(key), resolver_(loop), joiner_(loop, std::bind_front(&TcpNetwork::offer, this)) {
  keep_freed_memory();
  server(Lane::stripe) = std::bind_front(&StripeJoiner::adopt, &joiner_);
  server(Lane::shared_log) = [this](ConnectionPtr inner) { offer(Lane::log, accept_shared_bodies(std::move(inner))); };
}

ConnectionPtr TcpNetwork::dial(const Address& address, Lane lane) {
  if (address != own_address_ || lane == Lane::frames || !server(lane)) {
    // A handshake takes five turns, and a loop that makes so many has long ones. Those at the back would give up
    // waiting.
    if (dials_.under_way(address, lane) >= kFewDials && try_to_start(dialer_, loop_, "dialer"))
      return dialer_->dial_for(loop_, key_, address, lane);
    return std::make_unique<TcpConnection>(loop_, resolver_, dials_, key_, address, lane);
  }
  auto [near, far] = LocalConnection::make_pair(loop_);
  // A task has to be copyable, hence the shared pointer.
  loop_.post(life_.guard([this, lane, far = std::make_shared<ConnectionPtr>(std::move(far))] {  //
    offer(lane, std::move(*far));
  }));
  return std::move(near);
}

ConnectionPtr TcpNetwork::dial_wide(const Address& address, Lane lane) {
  const auto name = HostPort::parse(address);
  if (address == own_address_ || !name || !key_.may_write()) return dial(address, lane);
  const auto dial_on = [&](Lane inner) {
    return is_loopback(name->host) ? dial(address, inner) : StripedConnection::dial(loop_, *this, address, inner);
  };
  return lane == Lane::log ? share_bodies(dial_on(Lane::shared_log)) : dial_on(lane);
}

void TcpNetwork::serve(Lane lane, std::function<void(ConnectionPtr)> accept) { server(lane) = std::move(accept); }

void TcpNetwork::adopt(Fd socket, Lane lane, Rights rights, const std::optional<SessionKeys>& keys) {
  loop_.post(life_.guard([this, lane, rights, keys, socket = std::make_shared<Fd>(std::move(socket))] {
    const bool may_write = rights == Rights::full;
    if (!may_write && lane == Lane::log && try_to_start(readers_, loop_, "readers"))
      return offer(lane, readers_->adopt(std::move(*socket), false, keys));
    auto connection = std::make_unique<TcpConnection>(loop_, std::move(*socket), may_write, keys);
    connection->is_astronomers = rights == Rights::astronomer;
    offer(lane, std::move(connection));
  }));
}

void TcpNetwork::offer(Lane lane, ConnectionPtr connection) {
  if (const auto accept = server(lane)) accept(std::move(connection));  // A copy, since it may stop serving.
}

}  // namespace tidelock
