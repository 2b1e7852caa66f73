add_tallytree_library(shard tallytree_filter tallytree_replica)
target_sources(tallytree_shard PRIVATE ../storage/hold_snapshot.cpp ../storage/shard_snapshot.cpp
               ../storage/legacy/shard_log.cpp ../storage/legacy/shard_snapshot.cpp)
