module github.com/harrowgate/tappet/audit

go 1.26.0

replace github.com/harrowgate/tappet => ../

require (
	github.com/anishathalye/porcupine v1.3.1
	github.com/cespare/xxhash/v2 v2.3.0
	github.com/google/uuid v1.6.0
	github.com/harrowgate/tappet v0.0.0-00010101000000-000000000000
	github.com/redis/go-redis/v9 v9.24.0
	golang.org/x/sys v0.50.0
)

require (
	github.com/gofrs/flock v0.13.2 // indirect
	github.com/klauspost/compress v1.20.5 // indirect
	go.uber.org/atomic v1.12.0 // indirect
	golang.org/x/sync v0.25.0 // indirect
	golang.org/x/text v0.44.0 // indirect
	golang.org/x/time v0.16.0 // indirect
)
