module tallytree

go 1.19
