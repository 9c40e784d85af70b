#include "core/source.hpp"

#include <gtest/gtest.h>

#include "core/codec.hpp"

namespace tidelock {
namespace {

TEST(Source, IsAReceiverIfItRunsReceiveWithListen) {
  for (const char* command :
       {"tidelock receive --listen 0.0.0.0:7148", "sleep 1; exec /usr/bin/tidelock receive --hold 2 --listen=:7148",
        "taskset -c 3 \"$TIDELOCK\" receive \\\n --listen $ADDRESS 2>>log", "sh -c 'tidelock receive --listen x'"})
    EXPECT_EQ(Source::from_command(command).kind, SourceKind::receiver) << command;
  for (const char* command :
       {"", "tidelock receive --pcap night.pcap", "my-receiver --listen 0.0.0.0:7148", "tidelock receive --listener x",
        "nc --listen 9 | tidelock receive --pcap -", "play {from} & tidelock receive --listen x"})
    EXPECT_EQ(Source::from_command(command).kind, SourceKind::command) << command;
}

TEST(Source, HasAStandbyIfItListensToAGroup) {
  for (const std::string address : {" 224.0.0.9:1", "=239.1.2.3:1", " '[FF05::1]:1'", " \"239.10.0.8+7:7148\""})
    EXPECT_TRUE(Source::from_command("tidelock receive --listen" + address).standby) << address;
  for (const std::string address : {" 223.0.0.9:1", " 240.1.2.3:1", " 10.239.0.1:1", " [::1]:1", " x --to 239.1.1.1"})
    EXPECT_FALSE(Source::from_command("tidelock receive --listen" + address).standby) << address;
}

TEST(Source, ThatWasStoredWithoutAKindGetsOneAndKeepsItsStandby) {
  const std::string command = "tidelock receive --listen 239.1.1.1:7148";
  EXPECT_EQ(decode<Source>(encode(std::tuple(command, false))), (Source{command, false, SourceKind::receiver}));
  EXPECT_EQ(decode<Source>(encode(Source{command, true})).kind, SourceKind::command);
}

}  // namespace
}  // namespace tidelock
