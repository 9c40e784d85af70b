#include "world/socket.hpp"

#include "core/checksum.hpp"
#include "world/world.hpp"

namespace tidelock::sim {

class Socket::Handle final : public Connection {
 public:
  explicit Handle(Socket& socket) : socket_(socket) { socket_.handle_ = this; }
  ~Handle() override {
    socket_.handle_ = nullptr;
    socket_.close("closed");
  }

  void send(std::uint8_t type, Buffer head, Buffers body) override {
    socket_.send({type, std::move(head), body.empty() ? Buffer() : Buffer::join(body)});
  }
  // A slow wire, a partition and a paused reader all fill the kernel's buffers first.
  std::size_t queued_bytes() const override {
    const std::size_t unread = socket_.peer_->inbox_bytes_;
    return unread - std::min(unread, socket_.world_.weather().socket_buffer_bytes);
  }
  bool may_write() const override { return !socket_.peer_->process_ || socket_.peer_->process_->may_write; }

 private:
  Socket& socket_;
};

ConnectionPtr Socket::connect(Process& dialler, Socket& far, Address address) {
  process_ = &dialler;
  peer_ = &far;
  far.peer_ = this;
  far.address_ = std::move(address);
  far.enqueue({Packet::Kind::open});
  return std::make_unique<Handle>(*this);
}

void Socket::send(Message message) {
  TL_ASSERT(message.head.size() + message.body.size() <= kMaxMessageBytes);
  if (closed_) return;
  world_.note(message.type + (std::uint64_t{checksum(message.body.view(), checksum(message.head.view()))} << 8));
  peer_->enqueue({Packet::Kind::message, std::move(message)});
  if (world_.random().chance(world_.weather().reset_chance)) close("connection reset");
}

void Socket::close(const char* reason) {
  if (std::exchange(closed_, true)) return;
  inbox_.clear();
  peer_->lose_some_of_inbox();
  peer_->enqueue({Packet::Kind::close});
  if (!handle_) return;
  process_->post([this, reason] {
    if (handle_ && handle_->on_close) std::exchange(handle_->on_close, nullptr)(reason);
  });
}

void Socket::lose_some_of_inbox() {
  // What still arrives had reached the kernel, so the sender may now write over its own bytes.
  for (Packet& packet : inbox_) packet.message.body = Buffer::copy_of(packet.message.body.view());
  if (world_.random().chance(0.5)) return;
  for (auto lost = world_.random().between(0, inbox_.size()); lost > 0; --lost) {
    inbox_bytes_ -= inbox_.back().size();
    inbox_.pop_back();
  }
}

void Socket::enqueue(Packet packet) {
  inbox_bytes_ += packet.size();  // Also if nobody will read it: the sender cannot tell yet.
  if (closed_) return;
  const Weather& weather = world_.weather();
  const auto& paths = peer_->computer_.sickness.path_bytes_per_second;
  const auto path = paths.find(computer_.index());
  const Duration on_wire(packet.size() * 1'000'000'000 /
                         (path != paths.end() ? path->second : weather.bytes_per_second));
  wire_busy_until_ = std::max(wire_busy_until_, world_.now()) + on_wire;
  if (&peer_->computer_ != &computer_)
    wire_busy_until_ = computer_.sickness.through_port(packet.size(), wire_busy_until_, world_.now());
  packet.arrival = wire_busy_until_ + weather.network.draw(world_.random());
  if (weather.lane_delay.contains(lane_)) packet.arrival += weather.lane_delay.at(lane_);
  if (&peer_->computer_ != &computer_) packet.arrival += peer_->computer_.sickness.draw_delay(world_.random());
  if (lane_ == Lane::control) packet.arrival += peer_->computer_.sickness.report_delay;
  packet.queued_at = world_.now();
  inbox_.push_back(std::move(packet));
  await_next();
}

// As on Linux, the length of a path is not taken for a queue.
Traffic Socket::read_traffic(bool is_own_backlog) {
  const Weather& weather = world_.weather();
  Duration usual = kTrafficPeriod + computer_.sickness.delay;
  if (lane_ == Lane::control) usual += computer_.sickness.report_delay;
  if (weather.lane_delay.contains(lane_)) usual += weather.lane_delay.at(lane_);
  const bool has_queue = !peer_->inbox_.empty() && world_.now() - peer_->inbox_.front().queued_at > usual;
  held_up_for_ = has_queue ? kReadingsHeldUp : std::max(0, held_up_for_ - 1);
  blames_peer_ = held_up_for_ > 0 && !is_own_backlog;
  return {peer_->computer_.index(),
          {std::exchange(bytes_in_, 0), peer_->blames_peer_},
          {std::exchange(bytes_out_, 0), held_up_for_ > 0}};
}

void Socket::await_next() {
  if (awaiting_ || blocked_ || inbox_.empty()) return;
  awaiting_ = true;
  // Only now is it known with how many others this packet shares a card.
  Time passed = world_.now();
  for (Computer* end : {&peer_->computer_, &computer_}) {
    if (&peer_->computer_ != &computer_)
      passed = std::max(passed, end->sickness.through_card(this, inbox_.front().size(), world_.now(), world_.now()));
  }
  inbox_.front().arrival = std::max(inbox_.front().arrival, passed);
  if (process_) {
    world_.at(inbox_.front().arrival, *process_, [this] { arrive(); });
  } else {
    world_.at(inbox_.front().arrival, [this] { arrive(); });
  }
}

bool Socket::has_path() const {
  const Fabric& fabric = world_.fabric();
  const bool opening = inbox_.front().kind == Packet::Kind::open;
  return fabric.passes(peer_->computer_, computer_) && (!opening || fabric.may_open(peer_->computer_, computer_));
}

void Socket::arrive() {
  awaiting_ = false;
  if (inbox_.empty()) return;
  if (!has_path()) return wait_for_path();
  Packet packet = std::move(inbox_.front());
  inbox_.pop_front();
  inbox_bytes_ -= packet.size();
  ++arrivals_;
  bytes_in_ += packet.size();
  peer_->bytes_out_ += packet.size();
  switch (packet.kind) {
    case Packet::Kind::open: accept(); break;
    case Packet::Kind::message: hand_over(std::move(packet.message)); break;
    case Packet::Kind::close: close("refused, reset or closed by the peer"); break;
  }
  await_next();
}

void Socket::wait_for_path() {
  blocked_ = true;
  if (!peer_->computer_.powered()) return;  // Nobody is left to retransmit and give up.
  const Duration longest = world_.weather().longest_connection_timeout;
  world_.after(world_.random().between(longest / 10, longest), [this, arrivals = arrivals_] {
    if (blocked_ && arrivals == arrivals_) time_out();
  });
}

void Socket::time_out() {
  peer_->close("timed out");
  if (computer_.powered() && world_.random().chance(0.5)) close("timed out");
}

// After a retransmission timeout, so connections come back one by one.
void Socket::retry() {
  if (!blocked_ || inbox_.empty() || !has_path()) return;
  blocked_ = false;
  inbox_.front().arrival = world_.now() + world_.random().any_scale(1ms, 200ms);
  await_next();
}

void Socket::accept() {
  const Fabric::Listener* listener = world_.fabric().listener(address_, lane_);
  if (!listener) return close("refused");
  process_ = listener->process;
  process_->post([this] {
    const Fabric::Listener* still = world_.fabric().listener(address_, lane_);
    if (closed_ || !still || still->process != process_) return close("refused");
    std::function{still->accept}(std::make_unique<Handle>(*this));  // A copy, since it may stop serving.
  });
}

void Socket::hand_over(Message message) {
  if (!handle_ || !handle_->on_message) return;
  try {
    if (const auto& tamper = world_.fabric().tamper) tamper(lane_, message);
    if (const auto& observe = world_.fabric().on_delivery) observe(*peer_->process_, *process_, lane_, message);
    std::function{handle_->on_message}(std::move(message));  // A copy, since it may destroy the connection.
  } catch (const Malformed& error) {
    if (const auto& observe = world_.fabric().on_malformed) observe(*process_, error);
    close("malformed message");
  }
}

}  // namespace tidelock::sim
