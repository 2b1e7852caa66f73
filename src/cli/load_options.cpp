#include "cli/load_options.h"

namespace tallytree {

void add_scenario_options(Command& command, ScenarioOptions& options) {
  command.add_option("scenario", options.path, "The scenario's TOML file").set_required();
  command.add_option("--set", options.overrides,
                     "Override a scenario value: table.key=value or phase.0.rate=value");
}

void add_report_options(Command& command, ReportFiles& files) {
  command.add_option("--json", files.json_path, "Also write the report to this file as JSON");
  command.add_option("--timeline", files.timeline_path,
                     "Write latency and backlog per 10 ms to this file as JSON");
}

CommandOption add_deletion_flag(Command& command, bool& deletes_sales) {
  return command.add_flag("--delete-sales", deletes_sales,
                          "Finally delete the run's sales, unless a check finds a violation");
}

}  // namespace tallytree
