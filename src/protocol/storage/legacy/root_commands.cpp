#include "protocol/storage/legacy/root_commands.h"

#include "protocol/wire/packed_list.h"

namespace tallytree::root_format {
namespace {

static_assert(std::variant_size_v<LegacyCommand> <= kFirstCommandTag);

template <class StoredSettings>
CreateCommand convert_creation(const format5::Creation<StoredSettings>& command) {
  return {command.time,
          command.name,
          convert_settings(command.settings),
          command.expected_version,
          command.hash_key,
          command.shard_count,
          command.id_offset};
}

// Each format's conversion continues from that of the next format.
class CommandConverter {
 public:
  explicit CommandConverter(Bytes& storage) : storage_(storage) { storage_.clear(); }

  CutCommand operator()(const format5::CutCommand& command) {
    for (const auto& [shard, report] : command.reports) {
      append_encoded(storage_, CutSection{shard, encode(report)});
    }
    return {command.time, storage_};
  }
  CutCommand operator()(const format1::CutCommand& command) {
    CutCommand cut = (*this)(command.cut);
    // Replicas whose format 1 snapshots cover different cuts must have the same count.
    cut.counter = CutCounter::kNone;
    cut.has_increasing_time = true;
    return cut;
  }
  CutCommand operator()(const format5::ChangeCommand& command) {
    append_encoded(storage_, CutSection{command.shard, {}, pack_list(command.changes)});
    return {.sections = storage_, .counter = CutCounter::kNone};
  }

  CreateCommand operator()(const format5::CreateCommand& command) {
    return convert_creation(command);
  }
  CreateCommand operator()(const format3::CreateCommand& command) {
    CreateCommand creation = convert_creation(command.creation);
    creation.is_fencing = false;
    return creation;
  }
  CreateCommand operator()(const format2::CreateCommand& command) {
    CreateCommand creation = convert_creation(command);
    creation.is_fencing = creation.can_extend_waitlist = false;
    return creation;
  }
  CreateCommand operator()(const format1::CreateCommand& command) {
    CreateCommand creation = convert_creation(command);
    creation.is_fencing = creation.can_extend_waitlist = false;
    creation.is_rescheduling = true;
    return creation;
  }

  ControlCommand operator()(const format5::ControlCommand& command) {
    return {command.time, command.sale_id, command.action, command.expected_version};
  }
  ControlCommand operator()(const format3::ControlCommand& command) {
    ControlCommand control = (*this)(command.control);
    control.is_fencing = false;
    return control;
  }
  ControlCommand operator()(const format2::ControlCommand& command) {
    ControlCommand control = (*this)(format3::ControlCommand{command.control});
    control.can_pause_holds = false;
    return control;
  }

  EditCommand operator()(const format5::EditCommand& command) {
    return {command.time, command.sale_id, command.edit, command.expected_version};
  }
  EditCommand operator()(const format4::EditCommand& command) {
    EditCommand edit = (*this)(command.edit);
    edit.limits_assignments = false;
    return edit;
  }
  EditCommand operator()(const format3::EditCommand& command) {
    EditCommand edit = (*this)(format4::EditCommand{command.edit});
    edit.is_fencing = false;
    return edit;
  }
  EditCommand operator()(const format2::EditCommand& command) {
    const Edit fields{command.capacity,  command.max_quantity, command.opens_at,
                      command.closes_at, command.hold_seconds, command.waitlist_capacity};
    EditCommand edit = (*this)(
        format3::EditCommand{{command.time, command.sale_id, fields, command.expected_version}});
    edit.can_edit_holds = false;
    return edit;
  }

  TransferCommand operator()(const format5::TransferCommand& command) {
    for (const format5::ShardReturns& report : command.reports) {
      append_encoded(storage_,
                     ReturnRun{report.shard, report.sale_id, report.logged_assignment_count,
                               report.first_return, pack_list(report.returns)});
    }
    return {.runs = storage_};
  }
  TransferCommand operator()(const format4::TransferCommand& command) {
    TransferCommand transfer = (*this)(command.transfer);
    transfer.limits_assignments = false;
    return transfer;
  }
  TransferCommand operator()(const format2::TransferCommand& command) {
    TransferCommand transfer = (*this)(format4::TransferCommand{command.transfer});
    transfer.passes_vacated_positions = false;
    return transfer;
  }

  ScheduleCommand operator()(const format5::ScheduleCommand& command) { return {command.time}; }
  AlarmCommand operator()(const format5::AlarmCommand& command) { return {{command.sale_id}}; }
  FailSaleCommand operator()(const format5::FailSaleCommand& command) { return {command.sale_id}; }
  FailDirectoryCommand operator()(const format5::FailDirectoryCommand& command) {
    return {.seen_version = command.seen_version, .stops_closed_holds = false};
  }
  TickCommand operator()(const format5::TickCommand& /*command*/) { return {}; }
  PublishOffersCommand operator()(const format5::PublishOffersCommand& command) {
    return {{command.sale_id}};
  }

 private:
  Bytes& storage_;
};

}  // namespace

Command convert_legacy_command(ByteView entry, Bytes& storage) {
  CommandConverter convert(storage);
  return std::visit([&convert](const auto& command) -> Command { return convert(command); },
                    decode<LegacyCommand>(entry));
}

}  // namespace tallytree::root_format
