// One connection between two threads, with 64 messages in flight. The receiver holds each for a while, as a log does.
//
//     g++ -O2 -std=c++20 -Iinclude -Isrc experiments/linux/stream.cpp -o stream \
//         -Lbuild -ltidelock_linux -ltidelock_protocols -lfmt -lcrypto -lisal
//     ./stream BODY_BYTES
//
// To compare with glibc's defaults, preload a library whose mallopt does nothing.
#include <fmt/format.h>
#include <sys/resource.h>

#include "linux/network/listener.hpp"

using namespace tidelock;

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  const Buffer body(std::string(std::stoul(argv[1]), 'x'));
  const ClusterKey key = ClusterKey::parse(new_key_file());
  EventLoop near_loop, far_loop;
  TcpNetwork near(near_loop, key), far(far_loop, key);
  Listener listener(near_loop, key, "127.0.0.1:0");
  listener.route(Lane::frames, far);

  ConnectionPtr receiver;
  Buffers held;
  far.serve(Lane::frames, [&](ConnectionPtr connection) {
    receiver = std::move(connection);
    receiver->on_message = [&](const Message& message) {
      if (held.size() == 8) held.clear();
      held.push_back(message.body);
      receiver->send(0, {}, {});
    };
  });
  const auto thread = start_thread("receiver", [&] { far_loop.run(); });

  const ConnectionPtr sender = near.dial(fmt::format("127.0.0.1:{}", listener.port()), Lane::frames);
  double messages = 0;
  sender->on_message = [&](const Message&) { ++messages, sender->send(0, {}, {body}); };
  for (int i = 0; i < 64; ++i) sender->send(0, {}, {body});
  near_loop.after(1s, [&] { near_loop.stop(), far_loop.stop(); });
  near_loop.run();

  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("{:.0f} messages/s, {:.1f} Gbit/s, {} page faults\n", messages, messages * body.size() * 8e-9,
             usage.ru_minflt);
}
