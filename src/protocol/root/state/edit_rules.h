// Which settings of a sale can change, and when. `time` is the root's confirmed time.
#pragma once

#include <optional>

#include "protocol/wire/sale.h"

namespace tallytree {

// Returns why the settings of `record` cannot become `settings`, or nullopt if they can. An edit
// never opens or closes a sale, because neither can be undone.
[[nodiscard]] std::optional<SaleConflict> find_edit_conflict(const SaleRecord& record,
                                                             const SaleSettings& settings,
                                                             WallTime time);
// Returns whether this change needs EditCommand::can_edit_holds.
[[nodiscard]] bool is_edit_of_running_holds(const SaleRecord& record, const SaleSettings& settings);
// The same as find_edit_conflict for a repeated creation, which edits only a scheduled sale: a name
// that is reused by mistake must not put more seats on sale. It removes no setting, because an
// omitted field has its default value in `settings`.
[[nodiscard]] std::optional<SaleConflict> find_repetition_conflict(const SaleRecord& record,
                                                                   const SaleSettings& settings,
                                                                   WallTime time);

}  // namespace tallytree
