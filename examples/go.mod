module checkout

go 1.19

require tallytree v0.0.0

replace tallytree => ../clients/go
