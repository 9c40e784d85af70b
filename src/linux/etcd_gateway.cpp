#include "linux/etcd_gateway.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <httplib.h>

#include "core/store.hpp"
#include "core/types.hpp"
#include "linux/socket.hpp"

namespace tidelock {
namespace {

constexpr Duration kPatienceWithOneOfMany = 1s;
constexpr std::size_t kMaxReplyBytes = 2 * Store::kMaxValueBytes;  // Room for base64.

std::string checked_url(std::string url) {
  if (url.ends_with('/')) url.pop_back();
  const bool known_scheme = url.starts_with("http://") || url.starts_with("https://");
  if (!known_scheme || !HostPort::parse(url.substr(url.find("//") + 2))) {
    throw BadInput(fmt::format("'{}' is not an etcd URL; write it as http://HOST:PORT", url));
  }
  return url;
}

std::string printable(std::string text) {
  text.resize(std::min<std::size_t>(text.size(), 200));
  std::ranges::replace_if(
      text, [](char c) { return c < ' ' || c > '~'; }, ' ');
  return text;
}

}  // namespace

// One connection, kept alive.
struct EtcdGateway::Session {
  Session(const std::string& url, std::size_t member) : client(url), member(member) {}

  httplib::Client client;
  std::size_t member;
  bool busy = false;
  Fd socket;  // A duplicate, for cancel(). The client's own stop() would wait for a connect to time out.
};

EtcdGateway::EtcdGateway(std::vector<std::string> urls) : urls_(std::move(urls)) {
  if (urls_.empty()) throw BadInput("no etcd URL was given");
  for (std::string& url : urls_) url = checked_url(url);
}

EtcdGateway::~EtcdGateway() = default;

EtcdGateway::Reply EtcdGateway::post(const std::string& path, const std::string& body, Deadline deadline) {
  Duration patience = deadline - std::chrono::steady_clock::now();
  if (urls_.size() > 1) patience = std::min(patience, kPatienceWithOneOfMany);
  Session* session = patience > 1ms ? borrow() : nullptr;
  if (session == nullptr) return {};
  session->client.set_connection_timeout(patience);
  session->client.set_read_timeout(patience);
  session->client.set_write_timeout(patience);

  std::string answer;
  httplib::Request request;
  request.method = "POST";
  request.path = path;
  request.body = body;
  request.content_receiver = [&](const char* data, std::size_t size, std::uint64_t, std::uint64_t) {
    answer.append(data, size);
    return answer.size() <= kMaxReplyBytes && std::chrono::steady_clock::now() < deadline;
  };
  httplib::Response response;
  auto error = httplib::Error::Unknown;
  bool answered = false;
  try {
    answered = session->client.send(request, response, error);
  } catch (const std::exception&) {  // The library throws on some malformed headers.
    error = httplib::Error::Read;
  }
  if (answered && response.status == 200) return give_back(session, {}), Reply{std::move(answer), true};

  // Not `answered`: etcd ends its errors with a trailer, at which the library gives up.
  const bool refused = response.status > 200;
  const bool connected = error != httplib::Error::Connection && error != httplib::Error::ConnectionTimeout;
  give_back(session, refused     ? fmt::format("status {}: {}", response.status, printable(answer))
                     : connected ? "no answer"
                                 : "cannot connect");
  return {.maybe_heard = connected};
}

void EtcdGateway::reject(const std::string& reason) {
  const std::lock_guard lock(mutex_);
  blame(current_, reason);
}

void EtcdGateway::cancel() {
  const std::lock_guard lock(mutex_);
  cancelled_ = true;
  for (const Session& session : sessions_) shutdown(session.socket.get(), SHUT_RDWR);
}

std::string EtcdGateway::last_error() const {
  const std::lock_guard lock(mutex_);
  return last_error_;
}

EtcdGateway::Session* EtcdGateway::borrow() {
  const std::lock_guard lock(mutex_);
  if (cancelled_) return nullptr;
  const auto idle = std::ranges::find_if(sessions_, [&](const Session& s) { return !s.busy && s.member == current_; });
  Session& session = idle != sessions_.end() ? *idle : sessions_.emplace_back(urls_[current_], current_);
  session.busy = true;
  session.client.set_keep_alive(true);
  session.client.set_tcp_nodelay(true);
  session.client.set_decompress(false);
  session.client.set_socket_options([this, &session](int socket) {
    const std::lock_guard lock(mutex_);
    session.socket = Fd(fcntl(socket, F_DUPFD_CLOEXEC, 0));
    if (cancelled_) shutdown(socket, SHUT_RDWR);
  });
  return &session;
}

void EtcdGateway::give_back(Session* session, const std::string& error) {
  std::list<Session> spent;  // Destroyed after the lock is released, since a client has locks of its own.
  const std::lock_guard lock(mutex_);
  session->busy = false;
  if (error.empty()) return;
  blame(session->member, error);
  for (auto next = sessions_.begin(); next != sessions_.end();) {
    const auto other = next++;
    if (!other->busy && other->member == session->member) spent.splice(spent.end(), sessions_, other);
  }
}

void EtcdGateway::blame(std::size_t member, const std::string& error) {
  last_error_ = fmt::format("etcd at {}: {}", urls_[member], error);
  if (member == current_) current_ = (current_ + 1) % urls_.size();  // Many calls may fail on one member together.
}

}  // namespace tidelock
