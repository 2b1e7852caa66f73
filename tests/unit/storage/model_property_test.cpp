// Random histories against the reference model, with restarts and with power loss.
#include <gmock/gmock.h>
#include <rapidcheck.h>
#include <sys/stat.h>

#include <set>

#include "store_fixture.h"
#include "support/system_call_hook.h"

namespace tallytree::storage {
namespace {

namespace fs = std::filesystem;

template <class T>
T draw_between(T min, T max) {
  return *rc::gen::resize(100, rc::gen::inRange<T>(min, max + 1));
}

raft::LogIndex draw_between(raft::LogIndex min, raft::LogIndex max) {
  return min + draw_between<std::uint64_t>(0, max - min);
}

// Returns a write that Raft could submit in the state `model`.
raft::LogWrite draw_write(const StoreModel& model) {
  const raft::Term term = model.hard_state.term + draw_between(0, 1);
  std::optional<raft::Snapshot> snapshot;
  raft::LogIndex commit_index = model.commit_index;
  raft::LogIndex last_index = model.get_last_index();
  if (draw_between(0, 9) == 0) {
    commit_index = last_index = draw_between(commit_index + 1, last_index + 5);
    snapshot = create_snapshot(last_index, term, draw_between<std::size_t>(0, 3));
  }
  const raft::LogIndex first_index = draw_between(commit_index + 1, last_index + 1);
  raft::LogWrite write = create_append(first_index, draw_between<std::size_t>(0, 4), term,
                                       *rc::gen::element<std::size_t>(0, 20, 3'000, 9'000));
  write.installed_snapshot = std::move(snapshot);
  write.commit_index =
      draw_between(commit_index, write.entries.empty() ? last_index : write.entries.back().index);
  if (term == model.hard_state.term) {
    write.hard_state.reset();
  }
  return write;
}

raft::Snapshot draw_compaction(const StoreModel& model) {
  return create_snapshot(draw_between(model.snapshot.last_index, model.commit_index), 1);
}

TEST(StorePropertyTest, RestartYieldsTheModelsState) {
  EXPECT_TRUE(rc::check([] {
    StoreHarness harness;
    harness.reopen_store();
    for (int step_count = *rc::gen::inRange(1, 60); step_count >= 0; --step_count) {
      const int action = step_count == 0 ? 0 : draw_between(0, 9);
      if (action == 0) {
        harness.wait_until_idle();
        const std::string expected = harness.model.describe_state();
        const std::uint64_t expected_size = harness.store->get_stored_size();
        RC_ASSERT(harness.reopen_store() == expected);
        RC_ASSERT(harness.store->get_stored_size() == expected_size);
        RC_ASSERT(harness.take_log_output().find("warning") == std::string::npos);
      } else if (action == 1) {
        // Later writes run concurrently with this compaction.
        harness.wait_until_idle();
        const raft::Snapshot snapshot = draw_compaction(harness.model);
        harness.model.apply_compaction(snapshot);
        harness.store->start_compaction(snapshot);
      } else {
        harness.submit_write(draw_write(harness.model));
      }
    }
  }));
}

// Records what a power loss after each sync could leave: only synced file content, under either the
// synced directory entries or the current ones.
class PowerLossRecorder {
 public:
  explicit PowerLossRecorder(fs::path directory) : directory_(std::move(directory)) {}

  // Returns the images since the last call, including those of the present moment.
  std::set<DirectoryImage> take_images() {
    const std::scoped_lock lock(mutex_);
    record_images();
    return std::exchange(images_, {});
  }

 private:
  using Entries = std::map<std::string, ino_t>;

  int handle_call(SystemCall call, const fs::path& path) {
    const std::scoped_lock lock(mutex_);
    if (call != SystemCall::kSync || (path != directory_ && fs::is_directory(path))) {
      return 0;
    }
    const Entries entries = list_entries();
    if (path == directory_) {
      synced_entries_ = entries;
    } else {
      synced_content_[entries.at(path.filename())] = read_file(path);
      // An open descriptor keeps the inode number from being reused.
      synced_files_.push_back(File::open_for_reading(path));
    }
    record_images();
    return 0;
  }

  [[nodiscard]] Entries list_entries() const {
    Entries entries;
    for (const auto& entry : fs::directory_iterator(directory_)) {
      if (struct stat status{}; stat(entry.path().c_str(), &status) == 0) {
        entries[entry.path().filename()] = status.st_ino;
      }
    }
    return entries;
  }

  void record_images() {
    for (const Entries& entries : {synced_entries_, list_entries()}) {
      DirectoryImage image;
      for (const auto& [name, inode] : entries) {
        image[name] = synced_content_[inode];
      }
      images_.insert(std::move(image));
    }
  }

  const fs::path directory_;
  std::mutex mutex_;
  Entries synced_entries_;
  std::map<ino_t, Bytes> synced_content_;
  std::vector<File> synced_files_;
  std::set<DirectoryImage> images_;
  SystemCallHook hook_{[this](SystemCall call, const auto& path) {
    // The recorder reads files while it holds its mutex.
    if (call == SystemCall::kRead) {
      return 0;
    }
    return handle_call(call, path);
  }};
};

// The states that a power loss during one step may yield, and the images that it can leave.
struct RecordedStep {
  std::vector<std::string> allowed_states;
  std::set<DirectoryImage> images;
};

std::vector<RecordedStep> record_history(StoreHarness& harness, PowerLossRecorder& recorder) {
  std::vector<RecordedStep> steps;
  harness.reopen_store();
  for (int step_count = *rc::gen::inRange(1, 12); step_count > 0; --step_count) {
    std::vector<std::string> states = {harness.model.describe_state()};
    const int action = draw_between(0, 5);
    if (action == 0) {
      harness.reopen_store();
    } else if (action == 1) {
      harness.compact_store(draw_compaction(harness.model));
    } else {
      const raft::LogWrite write = draw_write(harness.model);
      if (write.installed_snapshot) {
        StoreModel model = harness.model;
        model.apply_write({write.hard_state, write.installed_snapshot});
        states.push_back(model.describe_state());
      }
      harness.write_durably(write);
    }
    states.push_back(harness.model.describe_state());
    steps.push_back({states, recorder.take_images()});
    // Once a step is acknowledged, only its result is allowed.
    steps.push_back({{states.back()}, recorder.take_images()});
  }
  return steps;
}

TEST(StorePropertyTest, PowerLossKeepsEveryAcknowledgedWriteAndNoPartialOne) {
  EXPECT_TRUE(rc::check([] {
    StoreHarness harness;
    std::vector<RecordedStep> steps;
    {
      PowerLossRecorder recorder(fs::weakly_canonical(harness.directory));
      // Stops the store's threads before the recorder, also if the history throws.
      const std::shared_ptr<void> closer(nullptr, [&](void* /*null*/) { harness.store.reset(); });
      steps = record_history(harness, recorder);
    }
    for (const RecordedStep& step : steps) {
      for (const DirectoryImage& image : step.images) {
        harness.restore_image(image);
        const std::string state = harness.reopen_store();
        RC_ASSERT(std::count(step.allowed_states.begin(), step.allowed_states.end(), state) > 0);
        RC_ASSERT(!harness.model.hard_state.is_log_incomplete);
      }
    }
  }));
}

}  // namespace
}  // namespace tallytree::storage
