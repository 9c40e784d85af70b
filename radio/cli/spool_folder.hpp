// Where a live receiver's spool lies: in $TMPDIR or /var/tmp.
// Nothing is made until it is needed, and no failure of that disk ends the receiver.
#pragma once

#include "linux/disk/folder.hpp"
#include "linux/os/worker_pool.hpp"
#include "radio/packets/spool.hpp"

namespace tidelock::cli {

class SpoolFolder final : public radio::SpoolFiles {
 public:
  SpoolFolder(Loop& loop, RunId run, LogId feed);

  std::vector<std::string> list() override;
  void write(const std::string& name, Buffers bytes, std::uint64_t leaving_bytes,
             std::function<void(std::string)> done) override;
  void read(const std::string& name, std::function<void(Buffer)> done) override;
  void remove(const std::string& name) override;
  void discard();  // The last call, if no successor needs any of it.

 private:
  void write_now(const std::string& name, const Buffers& bytes, std::uint64_t leaving_bytes);

  std::filesystem::path path_;
  std::mutex making_;
  std::optional<Folder> folder_;
  std::optional<WorkerPool> workers_;
};

}  // namespace tidelock::cli
