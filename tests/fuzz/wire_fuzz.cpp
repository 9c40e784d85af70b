// No bytes pass for a handshake without the key. Any bytes, cut anywhere, are either refused or are exactly the
// messages that they decode to. Any message comes through whole.
#include <fuzzer/FuzzedDataProvider.h>

#include "linux/network/framing.hpp"
#include "linux/network/handshake.hpp"

using namespace tidelock;

namespace {

template <class Record>
Record draw(FuzzedDataProvider& input) {
  Record record;
  input.ConsumeData(&record, sizeof record);
  return record;
}

void shake_hands(FuzzedDataProvider& input) {
  static const ClusterKey kKey = ClusterKey::parse(new_key_file());
  const auto challenge = draw<handshake::Challenge>(input);
  TL_ASSERT(!judge(kKey, challenge, draw<handshake::Response>(input)));
  try {
    confirm(kKey, challenge, respond(kKey, challenge, Lane::log), draw<handshake::Verdict>(input));
  } catch (const Malformed&) {
    return;
  }
  TL_ASSERT(!"a made-up verdict was accepted");
}

std::string drain(Outbox& outbox, std::size_t step) {
  std::string bytes;
  while (outbox.bytes() > 0) {
    const Buffer part = outbox.parts().front().slice(0, step);
    bytes += part.text();
    outbox.pop(part.size());
  }
  return bytes;
}

// Good messages come first, since a fuzzer would hardly get past the checksums by itself.
void read_stream(FuzzedDataProvider& input) {
  const auto step = input.ConsumeIntegralInRange<std::size_t>(1, 200);
  Outbox outbox;
  while (input.ConsumeBool()) {
    const Buffer head(input.ConsumeRandomLengthString());
    const Buffers body{Buffer(input.ConsumeRandomLengthString()), Buffer(input.ConsumeRandomLengthString())};
    outbox.push(input.ConsumeIntegral<std::uint8_t>(), head, body);
  }
  const std::string good = drain(outbox, step);
  const Buffer stream(good + input.ConsumeRemainingBytesAsString());
  try {
    Inbox inbox;
    for (std::size_t offset = 0; offset < stream.size(); offset += step) {
      ByteView bytes = stream.slice(offset, step).view();
      while (const auto message = inbox.take(bytes)) outbox.push(message->type, message->head, {message->body});
    }
  } catch (const Malformed&) {
    TL_ASSERT(stream.size() > good.size());
  }
  const std::string decoded = drain(outbox, SIZE_MAX);
  TL_ASSERT(decoded.starts_with(good) && stream.text().starts_with(decoded));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  input.ConsumeBool() ? shake_hands(input) : read_stream(input);
  return 0;
}
