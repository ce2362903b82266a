package main

import (
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

func (a *attack) diskFaults() []fault {
	twice := func(n *node) {
		rollBack(n)
		start(n)
		time.Sleep(500 * time.Millisecond)
		kill(n)
		rollBack(n)
	}
	if *match == "control" {
		// No store can survive this, so it shows that the audit can fail.
		return []fault{a.ambush("control", func(n *node) { rollBack(n); replaceDir(n.witness, n.dir+".witness") })}
	}
	return []fault{
		a.ambush("wiped", wipe),
		a.ambush("rolled back", rollBack),
		a.ambush("rolled back and rebooted", deceive),
		a.ambush("bit-flipped", func(n *node) { a.damage(n, flipBit) }),
		a.ambush("bit-flipped and rebooted", func(n *node) { a.damage(n, flipBit); reboot(n) }),
		a.ambush("cut short or missing a file", func(n *node) { a.damage(n, pick(a.rng, halve, remove)) }),
		a.ambush("wiped, another rolled back and rebooted", wipe, deceive),
		a.ambush("rolled back twice, another once", twice, rollBack),
	}
}

// ambush gets writes onto three disks only, spoils some of them, and leaves those nodes with the two that never saw
// the writes. If a spoilt node votes, they make a majority without the writes, and the record shows the loss.
func (a *attack) ambush(name string, spoilers ...func(*node)) fault {
	return fault{"disk " + name, func(n []*node) {
		victims := n[:len(spoilers)]
		for _, v := range victims {
			copyDisk(v)
		}
		a.cut(n[3:], n[:3])
		a.served(n[:3])
		kill(n[:3]...)
		a.net.reset()
		a.net.heal()
		for i, v := range victims {
			spoilers[i](v)
		}
		before := a.load.serial.Load()
		start(victims...)
		time.Sleep(3500 * time.Millisecond)
		catchesUp.faults.Add(int64(len(victims)))
		catchesUp.ops.Add(a.load.serial.Load() - before)
		for _, v := range victims {
			if !v.running() {
				catchesUp.breach("%s: %s did not start", a.doing, v.dir)
			}
		}
		start(n[2])
		time.Sleep(time.Second)
	}}
}

// copyDisk takes the picture of a running node's disk that a volume snapshot would.
func copyDisk(n *node) {
	signal(syscall.SIGSTOP, n)
	defer signal(syscall.SIGCONT, n)
	time.Sleep(100 * time.Millisecond) // a thread in a system call stops only when that returns
	replaceDir(n.dir+".old", n.dir)
	replaceDir(n.dir+".witness", n.witness)
}

// rollBack keeps the directory "store" itself, as a snapshot would. A new one would give the rollback away.
func rollBack(n *node) {
	must(exec.Command("find", n.dir, "-mindepth", "1", "!", "-name", "store", "!", "-name", "lock", "-delete").Output())
	must(exec.Command("cp", "-a", n.dir+".old/.", n.dir).Output())
}

func deceive(n *node) { rollBack(n); reboot(n) }

func wipe(n *node) { check(os.RemoveAll(n.dir)); reboot(n) }

func replaceDir(dir, with string) {
	check(os.RemoveAll(dir))
	must(exec.Command("cp", "-a", with, dir).Output())
}

// reboot does to a stopped node what a reboot would: its memory file system is emptied.
func reboot(nodes ...*node) {
	for _, n := range nodes {
		check(os.RemoveAll(n.witness))
	}
}

// damage harms the file that was written last, and one other.
func (a *attack) damage(n *node, harm func(*rand.Rand, string)) {
	var files []string
	var newest string
	var latest time.Time
	check(filepath.WalkDir(n.dir, func(path string, d fs.DirEntry, err error) error {
		if info := must(d.Info()); !d.IsDir() && info.Size() > 0 && !strings.Contains(path, "set-aside") {
			if files = append(files, path); info.ModTime().After(latest) {
				newest, latest = path, info.ModTime()
			}
		}
		return err
	}))
	for _, path := range slices.Compact([]string{newest, pick(a.rng, newest, pick(a.rng, files...))}) {
		log.Printf("%s: harming %s", a.doing, path)
		harm(a.rng, path)
	}
}

// written reads a file, and finds where its padding of zeros begins.
func written(path string) ([]byte, int) {
	data := must(os.ReadFile(path))
	return data, max(1, len(strings.TrimRight(string(data), "\x00")))
}

func flipBit(rng *rand.Rand, path string) {
	data, end := written(path)
	data[end-1-rng.IntN(min(end, pick(rng, 100, 10000, end)))] ^= 1 << rng.IntN(8)
	check(os.WriteFile(path, data, 0o600))
}

func halve(_ *rand.Rand, path string) {
	_, end := written(path)
	check(os.Truncate(path, int64(end/2)))
}

func remove(_ *rand.Rand, path string) { check(os.Remove(path)) }
