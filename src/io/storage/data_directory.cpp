#include "io/storage/data_directory.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <optional>
#include <utility>

#include "io/storage/storage_error.h"

namespace tallytree::storage {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSegmentPrefix = "log-";

void check_error(const std::error_code& error, const fs::path& path, std::string_view operation) {
  if (error) {
    report_io_failure(path, operation, error.value());
  }
}

// `path` is absolute.
void create_private_directory(const fs::path& path) {
  if (is_file_present(path)) {
    return;
  }
  create_private_directory(path.parent_path());
  if (mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    check_error({errno, std::generic_category()}, path, "mkdir");
  }
}

dev_t get_device(const fs::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) {
    report_io_failure(path, "stat", errno);
  }
  return status.st_dev;
}

// Makes the path to `directory` durable, whoever created it. Skips unreadable ancestors, and stops
// at the root of the file system that holds `directory`.
void sync_ancestors(const fs::path& directory) {
  std::error_code error;
  fs::path path = fs::canonical(directory, error);
  check_error(error, directory, "resolving the data directory");
  while (path.has_relative_path() && get_device(path.parent_path()) == get_device(path)) {
    path = path.parent_path();
    if (access(path.c_str(), R_OK) == 0) {
      File::open_for_reading(path).sync_all();
    }
  }
}

File lock_directory(const fs::path& path, bool may_create) {
  std::error_code error;
  const fs::path absolute_path = fs::absolute(path, error);
  check_error(error, path, "resolving the data directory");
  if (may_create) {
    create_private_directory(absolute_path);
  }
  if (!fs::is_directory(absolute_path, error)) {
    throw StorageError(fmt::format("data directory {} is not a directory", path.string()));
  }
  File directory = File::open_for_reading(absolute_path);
  // Readers share the directory.
  if (!directory.try_lock(may_create)) {
    throw StorageError(
        fmt::format("data directory {} is in use by another process", path.string()));
  }
  return directory;
}

std::string format_owner(const std::string& cluster_id, NodeId node_id) {
  return fmt::format("cluster {:?}, node {}", cluster_id, format_node_id(node_id));
}

std::string format_identity(std::uint32_t version, std::string_view owner) {
  return fmt::format("tallytree format {}, {}", version, owner);
}

std::string format_identity_file(std::string_view identity) {
  return fmt::format("{}\n{:08x}\n", identity, compute_checksum(identity));
}

// Returns nullopt if the file is missing, has a medium error or fails its checksum.
std::optional<std::string> read_identity(const fs::path& path) {
  if (!is_file_present(path)) {
    return std::nullopt;
  }
  std::string content;
  try {
    const File file = File::open_for_reading(path);
    content.resize(std::min<std::uint64_t>(file.get_size(), 16 * kBlockSize));
    file.read_at(0, content);
  } catch (const StorageError& error) {
    if (!is_damage_error(error.get_error_number())) {
      throw;
    }
    spdlog::warn("{}", error.what());
    return std::nullopt;
  }
  std::string identity = content.substr(0, content.find('\n'));
  return content == format_identity_file(identity) ? std::optional(identity) : std::nullopt;
}

}  // namespace

DataDirectory::DataDirectory(const fs::path& path, const std::string& cluster_id, NodeId node_id)
    : DataDirectory(path, format_owner(cluster_id, node_id)) {}

DataDirectory DataDirectory::open_existing(const fs::path& path, const std::string& cluster_id,
                                           NodeId node_id) {
  return {path, format_owner(cluster_id, node_id), false};
}

std::optional<NodeId> DataDirectory::read_node_id(const fs::path& path) {
  const std::optional<std::string> identity = read_identity(path / kIdentityName);
  return identity ? parse_node_id(identity->substr(identity->rfind(' ') + 1)) : std::nullopt;
}

DataDirectory::DataDirectory(const fs::path& path, std::string owner, bool may_create)
    : directory_(lock_directory(path, may_create)),
      owner_(std::move(owner)),
      identity_(format_identity(kFormatVersion, owner_)) {
  // The chain is the same in every format, so an upgrade rewrites no record.
  initial_chain_.checksum = compute_checksum(format_identity(kFirstFormatVersion, owner_));
  check_identity(may_create);
}

void DataDirectory::upgrade_format() {
  write_identity();
  spdlog::info("{}: upgraded from disk format {} to {}", get_path().string(), stored_version_,
               kFormatVersion);
  stored_version_ = kFormatVersion;
}

std::chrono::nanoseconds DataDirectory::read_change_time() const {
  const timespec time = directory_.read_status().st_ctim;
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

void DataDirectory::verify_identity() const {
  if (read_identity(get_identity_path()) != identity_) {
    throw DamageError(fmt::format("{} is missing or corrupted", get_identity_path().string()));
  }
}

void DataDirectory::restore_directory() {
  if (directory_.is_at_path()) {
    if (read_identity(get_identity_path()) != identity_) {
      write_identity();
    }
    return;
  }
  fs::path ancestor = get_path();
  while (!is_file_present(ancestor)) {
    ancestor = ancestor.parent_path();
  }
  // After an unmount, the data would otherwise go to the file system below the mount point.
  if (get_device(ancestor) != directory_.read_status().st_dev) {
    throw StorageError(fmt::format(
        "data directory {} is no longer on the file system that held it at startup; mount that "
        "file system and restart the replica",
        get_path().string()));
  }
  *this = DataDirectory(get_path(), owner_);
  if (has_older_format()) {
    upgrade_format();
  }
  sync_ancestors(get_path());
}

void DataDirectory::check_identity(bool may_create) {
  const fs::path path = get_identity_path();
  if (const auto identity = read_identity(path)) {
    for (std::uint32_t version = kFirstFormatVersion; version <= kFormatVersion; ++version) {
      if (*identity == format_identity(version, owner_)) {
        stored_version_ = version;
        return;
      }
    }
    throw StorageError(fmt::format(
        "data directory {} belongs to another node, cluster or format version: it has [{}], "
        "expected [{}]",
        get_path().string(), *identity, identity_));
  }
  if (!may_create) {
    throw StorageError(fmt::format("{} is missing or corrupted", path.string()));
  }
  if (has_only_foreign_records()) {
    throw StorageError(fmt::format(
        "{} is missing or corrupted, and the records beside it do not match [{}]; if the "
        "directory belongs to this node, empty it and the replica recovers from its peers",
        path.string(), identity_));
  }
  if (is_file_present(path) || !list_segments().empty()) {
    spdlog::warn("{} is missing or corrupted; rewriting it", path.string());
  }
  sync_ancestors(get_path());
  write_identity();
}

void DataDirectory::write_identity() const {
  const File file = directory_.create_entry(kTemporaryIdentityName);
  file.write_at(0, format_identity_file(identity_));
  file.sync_all();
  replace_file(file.get_path(), get_identity_path());
}

bool DataDirectory::has_only_foreign_records() const {
  std::vector<fs::path> paths;
  if (is_file_present(get_snapshot_path())) {
    paths.push_back(get_snapshot_path());
  }
  for (const SegmentNumber segment_number : list_segments()) {
    paths.push_back(get_segment_path(segment_number));
  }
  bool has_records = false;
  for (const fs::path& path : paths) {
    RecordReader reader(path, 0, initial_chain_);
    if (reader.read_record()) {
      return false;
    }
    has_records = has_records || !reader.is_remainder_unused();
  }
  return has_records;
}

fs::path DataDirectory::get_segment_path(SegmentNumber segment_number) const {
  return get_path() / fmt::format("{}{:010}", kSegmentPrefix, segment_number);
}

std::vector<SegmentNumber> DataDirectory::list_segments() const {
  std::vector<SegmentNumber> segment_numbers;
  std::error_code error;
  for (fs::directory_iterator entry(get_path(), error); entry != fs::directory_iterator();
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    SegmentNumber segment_number = 0;
    if (name.starts_with(kSegmentPrefix)) {
      std::from_chars(&name[kSegmentPrefix.size()], &name[name.size()], segment_number);
    }
    if (name == get_segment_path(segment_number).filename()) {
      segment_numbers.push_back(segment_number);
    }
  }
  check_error(error, get_path(), "listing the directory");
  std::sort(segment_numbers.begin(), segment_numbers.end());
  return segment_numbers;
}

void DataDirectory::remove_temporary_files() const {
  for (const char* name :
       {kTemporaryIdentityName, kTemporaryCompactionName, kTemporaryInstallationName}) {
    directory_.remove_entry(name);
  }
}

void DataDirectory::replace_file(const fs::path& source, const fs::path& destination) const {
  directory_.rename_entry(source.filename(), destination.filename());
  sync_entries();
}

bool is_file_present(const fs::path& path) {
  std::error_code error;
  const bool is_present = fs::exists(path, error);
  check_error(error, path, "stat");
  return is_present;
}

}  // namespace tallytree::storage
