add_executable(count_only count_frames.cpp main.cpp seat_audit.cpp)
target_link_libraries(count_only PRIVATE single_owner_core)
