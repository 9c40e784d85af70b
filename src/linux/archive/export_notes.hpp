// What an export has planned and done so far, kept in its folder so that it can be resumed.
//
// What they say is signed in the end, so each line is tagged with the signing key. One that is torn, lost or forged
// costs only the writing of its piece again.
#pragma once

#include "archive/export.hpp"
#include "linux/disk/folder.hpp"
#include "linux/keys/signing_key.hpp"

namespace tidelock {

class ExportNotes {
 public:
  // Makes the folder if need be. Throws BadInput if it holds anything but an unfinished export with this key.
  ExportNotes(const std::filesystem::path& folder, const SigningKey& key);

  const std::optional<archive::ExportPlan>& plan() const { return plan_; }
  const std::map<std::size_t, archive::Written>& written() const { return written_; }  // By position in the plan.

  void note(const archive::ExportPlan& plan);
  void note(std::size_t piece, const archive::Written& written);
  void discard();

 private:
  std::string line_of(const Buffer& entry) const;
  void take(const std::string& line);

  std::filesystem::path folder_;
  SigningKey key_;
  std::optional<Folder> lock_;
  std::string plan_tag_;  // Is part of every later tag, so no line can be brought from another export.
  std::optional<archive::ExportPlan> plan_;
  std::map<std::size_t, archive::Written> written_;
};

}  // namespace tidelock
