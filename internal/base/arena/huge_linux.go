package arena

import "golang.org/x/sys/unix"

// useHugePages makes lookups quicker, where the kernel knows the advice.
func useHugePages(b []byte, use bool) {
	advice := unix.MADV_NOHUGEPAGE
	if use {
		advice = unix.MADV_HUGEPAGE
	}
	_ = unix.Madvise(b, advice)
}
