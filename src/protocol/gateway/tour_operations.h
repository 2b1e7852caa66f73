// The steps of the operations on a tour.
#pragma once

#include "protocol/gateway/task_runner.h"

namespace tallytree {

void run_operation(TaskRunner& runner, const TaskPointer& task, const CreateTour& operation);
void run_operation(TaskRunner& runner, const TaskPointer& task, const EditTour& operation);
void run_operation(TaskRunner& runner, const TaskPointer& task, const ControlTour& operation);
void run_operation(TaskRunner& runner, const TaskPointer& task, const ResolveTour& operation);
void run_operation(TaskRunner& runner, const TaskPointer& task, const ReadTour& operation);
void run_operation(TaskRunner& runner, const TaskPointer& task, const ListTours& operation);

}  // namespace tallytree
