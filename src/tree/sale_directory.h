#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>
#include <memory>
#include <string_view>

#include "wire/frames.h"

namespace tallytree {

// The root's sale records as of one version. Records are never removed, and a pointer to one stays
// valid and shows its later versions.
class SaleDirectory {
 public:
  [[nodiscard]] const SaleRecord* find_by_id(SaleId id) const;
  [[nodiscard]] const SaleRecord* find_by_name(std::string_view name) const;
  // Returns the records in the order of their last change.
  [[nodiscard]] const std::map<std::uint64_t, const SaleRecord*>& get_records() const {
    return by_version_;
  }
  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  [[nodiscard]] std::size_t get_live_count() const { return live_count_; }
  // Returns false until the first call of advance_version.
  [[nodiscard]] bool is_synchronized() const { return is_synchronized_; }

  // Returns the stored record, or nullptr if the directory has this version or a later one.
  const SaleRecord* store_record(SaleRecord record);
  // Precondition: every change up to `version` is stored.
  void advance_version(std::uint64_t version);

  // Returns the next changes after `cursor`, and advances `cursor` past them.
  [[nodiscard]] DirectoryUpdate create_update(std::uint64_t& cursor) const;

 private:
  boost::unordered_flat_map<SaleId, std::unique_ptr<SaleRecord>> by_id_;
  boost::unordered_flat_map<std::string_view, const SaleRecord*> by_name_;
  std::map<std::uint64_t, const SaleRecord*> by_version_;
  std::uint64_t version_ = 0;
  std::size_t live_count_ = 0;
  bool is_synchronized_ = false;
};

}  // namespace tallytree
