# Alternative designs

The designs in `experiments/count_only` and `experiments/single_owner` test the two choices that make
the system complex: keys travel up the tree, and they stop at shards.
