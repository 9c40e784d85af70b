#include "linux/network/http_server.hpp"

#include <fmt/format.h>
#include <sys/socket.h>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "linux/os/limits.hpp"

#include "linux/network/socket.hpp"

namespace tidelock {
namespace {

namespace http = boost::beast::http;

constexpr std::size_t kMaxClients = 256;
constexpr std::size_t kMaxRequestBytes = 8 * kKiB;
constexpr Duration kPatience = 10s;
// Taking a few at a time, and then resting, bounds the CPU that a flood can use. It also means that a client is
// safe from being pushed out for about a tenth of a second, however fast others come.
constexpr int kAcceptsPerTurn = 16;
constexpr Duration kRest = 5ms;

}  // namespace

struct HttpServer::Client {
  Fd socket;
  Watch watch;
  Lifetime life;
  std::string received;
  bool asked = false;
  std::array<Buffer, 2> unsent;  // Head and body.
};

bool HttpRequest::is_for_loopback() const {
  const auto parsed = HostPort::parse(host);
  return host.empty() || is_loopback(parsed ? parsed->host : host);
}

HttpServer::HttpServer(EventLoop& loop, Fd listening, Handler handler)
    : loop_(loop),
      socket_(std::move(listening)),
      watch_(loop.watch(socket_.get(), EPOLLIN, [this](std::uint32_t) { accept_some(); })),
      handler_(std::move(handler)),
      max_clients_(std::min(kMaxClients, descriptor_limit() / 8)) {}

HttpServer::~HttpServer() = default;

void HttpServer::accept_some() {
  for (int i = 0; i < kAcceptsPerTurn; ++i) {
    Fd socket(accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket) break;
    if (clients_.size() >= max_clients_) {
      const auto silent = std::ranges::find_if(clients_, [](const auto& entry) { return !entry.second->asked; });
      const bool has_had_time = silent != clients_.end() && next_id_ - silent->first > max_clients_ / 2;
      clients_.erase(has_had_time ? silent : clients_.begin());
    }
    const ClientId id = next_id_++;
    Client& client = *(clients_[id] = std::make_unique<Client>());
    client.socket = std::move(socket);
    client.watch = loop_.watch(client.socket.get(), EPOLLIN, [this, id](std::uint32_t) { read(id); });
    loop_.after(kPatience, client.life.guard([this, id] { clients_.erase(id); }));
  }
  watch_.set_events(0);
  loop_.after(kRest, life_.guard([this] { watch_.set_events(EPOLLIN); }));
}

void HttpServer::read(ClientId id) {
  Client& client = *clients_.at(id);
  std::array<char, kMaxRequestBytes> chunk;
  const ssize_t count = recv(client.socket.get(), chunk.data(), chunk.size() - client.received.size(), 0);
  if (count < 0 && errno == EAGAIN) return;
  if (count <= 0) return void(clients_.erase(id));
  client.received.append(chunk.data(), count);

  http::request_parser<http::empty_body> parser;
  boost::beast::error_code error;
  parser.put(boost::asio::buffer(client.received), error);
  if (error == http::error::need_more && client.received.size() < kMaxRequestBytes) return;
  client.asked = true;
  client.watch = {};
  if (error) return reply(id, {.code = 400});
  const auto& request = parser.get();
  if (request.method() != http::verb::get) return reply(id, {.code = 405, .headers = "Allow: GET\r\n"});
  const auto target = request.target();
  const std::size_t mark = std::min(target.find('?'), target.size());
  const std::string query(target.substr(std::min(mark + 1, target.size())));
  handler_({std::string(target.substr(0, mark)), query, std::string(request[http::field::host]),
            std::string(request[http::field::origin])},
           client.life.guard([this, id](const HttpResponse& response) { reply(id, response); }));
}

void HttpServer::reply(ClientId id, const HttpResponse& response) {
  Client& client = *clients_.at(id);
  const std::string reason(http::obsolete_reason(http::int_to_status(response.code)));
  client.unsent = {Buffer(fmt::format("HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\n{}"
                                      "Cache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\n"
                                      "Connection: close\r\n\r\n",
                                      response.code, reason, response.type, response.body.size(), response.headers)),
                   response.body};
  client.watch = loop_.watch(client.socket.get(), EPOLLOUT, [this, id](std::uint32_t) { write(id); });
}

void HttpServer::write(ClientId id) {
  Client& client = *clients_.at(id);
  for (Buffer& part : client.unsent) {
    if (part.empty()) continue;
    const ssize_t count = send(client.socket.get(), part.view().data(), part.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EAGAIN) break;
    if (count > 0) part = part.slice(count);
    if (!part.empty()) return;
  }
  clients_.erase(id);
}

}  // namespace tidelock
