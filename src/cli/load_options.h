// Options that the load, check and bench commands share.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cli/command.h"
#include "loadtest/load/report_format.h"

namespace tallytree {

inline constexpr int kViolationExitCode = 1;
// The history is correct, but the generator missed its schedule.
inline constexpr int kInvalidRunExitCode = 3;
// The history is correct and the run is valid, but a claim or a checkout got no answer.
inline constexpr int kFailedRequestExitCode = 4;

struct ScenarioOptions {
  std::filesystem::path path;
  std::vector<std::string> overrides;
};

void add_scenario_options(Command& command, ScenarioOptions& options);
void add_report_options(Command& command, ReportFiles& files);
CommandOption add_deletion_flag(Command& command, bool& deletes_sales);

}  // namespace tallytree
