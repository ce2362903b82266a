package main

import (
	_ "embed"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

//go:embed machine.sh
var bootScript string

// machineCases install nodes by the files in deploy/ and the commands in docs/service.md. They need root.
func machineCases() (cases []trial) {
	if *systemd {
		cases = append(cases, trial{"P80 five machines under systemd", func() { installed(asService, "systemctl restart tappet") }})
	}
	if *image != "" {
		cases = append(cases, trial{"P80 five machines under Docker", func() { installed(asContainer, "sh -c 'docker restart $(docker ps -q)'") }})
	}
	return cases
}

// documented returns the block of shell commands that begins so, in a page of the manual.
func documented(page, beginning string) string {
	block := regexp.MustCompile("(?s)```sh\n(" + regexp.QuoteMeta(beginning) + ".*?)```")
	return string(block.FindSubmatch(must(os.ReadFile("../docs/" + page)))[1])
}

func shell(dir, script string, args ...string) {
	cmd := exec.Command("sh", append([]string{"-ec", script, "sh"}, args...)...)
	cmd.Dir = dir
	if out, status := outcome(cmd); status != 0 {
		panic(script + ": " + out)
	}
}

// enter is the beginning of a command that runs on a node's machine. The node's process stands for that machine.
func (n *node) enter() string {
	return fmt.Sprintf("nsenter -m -p -C -u -i -t $(cat /proc/%d/task/%[1]d/children) ", n.pid.Load())
}

func asService(n *node) {
	shell(".", `cp "$1" "$2/local/bin/tappet"; cp ../deploy/tappet.service "$2/etc/systemd/system"`, *program, n.dir)
	shell(n.dir, `chown -R 900:900 etc/tappet/node; systemctl --root . enable tappet`)
	n.start()
}

// asContainer leaves out the build, which -image stands for. It asks for no more open files than it may have itself.
func asContainer(n *node) {
	var files syscall.Rlimit
	check(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files))
	_, steps, _ := strings.Cut(documented("service.md", "docker build"), "\n")
	steps = strings.Replace(steps, "nofile=131072", fmt.Sprint("nofile=", min(files.Max, 131072)), 1)
	shell(".", `cp -r ../deploy "$1"; cp "$2" "$1/image.tar"`, n.dir, *image)
	shell(n.dir, `mkdir etc/docker etc/tmpfiles.d
		echo '{"bridge":"none","iptables":false,"ip-forward":false,"storage-driver":"vfs"}' >etc/docker/daemon.json
		ln -s /lib/systemd/system/docker.service etc/systemd/system/multi-user.target.wants`)
	n.start()
	shell(".", "for try in $(seq 60); do "+n.enter()+"docker load -i /image.tar && break; sleep 1; done")
	shell(".", n.enter()+`sh -ec "$1"`, steps)
}

// machine prepares the root directory of a node's machine. The machines share a network, so each has ports of its own.
func (c *cluster) machine(cgroup string) *node {
	c.made++
	port := func(base int) string { return fmt.Sprintf("%s:%d", c.host, base+c.made) }
	n := &node{name: fmt.Sprint("n", c.made), addr: port(21000), peer: port(21100), http: port(21200)}
	n.dir, n.witness = filepath.Join(c.dir, n.name), filepath.Join(c.witnesses, n.name)
	n.wrapper = []string{"bash", filepath.Join(c.dir, "machine.sh"), n.dir, cgroup}
	environment := fmt.Sprintf("TAPPET_NAME=%s\nTAPPET_LISTEN=%s\nTAPPET_PEER=%s\nTAPPET_HTTP=%s\nTAPPET_JOIN=%s:21101,%[5]s:21102,%[5]s:21103",
		n.name, n.addr, n.peer, n.http, c.host)
	shell(c.dir, `mkdir "$1"; cd "$1"; mkdir -p local/bin etc/tappet etc/systemd/system/multi-user.target.wants etc/systemd/system/sysinit.target.wants
		cp -r ../secrets/node etc/tappet; echo "$2" >etc/tappet/environment; cp /etc/os-release etc; touch etc/hosts etc/resolv.conf
		printf 'root:x:0:0::/root:/bin/sh\ntappet:x:900:900::/:/bin/false\n' >etc/passwd
		printf 'root:x:0:\ntappet:x:900:\ndocker:x:901:\n' >etc/group
		systemd-id128 new >etc/machine-id
		ln -s /lib/systemd/system/systemd-tmpfiles-setup.service /lib/systemd/system/systemd-journald.service etc/systemd/system/sysinit.target.wants`,
		n.name, environment)
	c.members = append(c.members, n)
	return n
}

// installed crashes nodes and reboots machines under load, and leaves it to the machines to start the nodes again.
func installed(install func(*node), restart string) {
	c := emptyCluster("tls")
	cgroup := filepath.Join(strings.Fields(string(must(exec.Command("findmnt", "-nt", "cgroup2", "-o", "TARGET").Output())))[0], filepath.Base(scratch))
	defer func() {
		kill(c.nodes()...)
		shell(".", `sleep 2; find "$1" -depth -type d -delete`, cgroup)
	}()
	check(os.WriteFile(filepath.Join(c.dir, "machine.sh"), []byte(bootScript), 0o600))
	for range 5 {
		install(c.machine(cgroup))
	}
	c.found(60)
	c.underLoad(func(a *attack, n []*node) {
		back := func(after string) {
			from := time.Now()
			a.struck++
			unaided.faults.Add(1)
			time.Sleep(500 * time.Millisecond)
			a.settle(after)
			log.Printf("%s: whole %v after %s", a.doing, time.Since(from).Round(time.Millisecond), after)
		}
		crash := func(signal string, victims []*node) {
			for _, m := range victims {
				shell(".", m.enter()+"sh -c 'kill -"+signal+" $(pidof tappet)'")
			}
		}
		const steadyAfter = 10 * time.Second // Docker doubles its delay for a container that ends sooner
		for _, signal := range []string{"KILL", "QUIT", "TERM"} {
			a.rng.Shuffle(len(n), func(i, j int) { n[i], n[j] = n[j], n[i] })
			crash(signal, n[:2])
			a.served(n[2:])
			back("SIG" + signal + " to two")
		}
		time.Sleep(steadyAfter)
		for range 7 {
			crash("KILL", n[:1])
			back("one of a row of crashes")
		}
		time.Sleep(steadyAfter)
		crash("KILL", n)
		back("a crash of all")
		for _, count := range []int{1, 2, 5} {
			kill(n[:count]...)
			time.Sleep(time.Second)
			start(n...)
			back(fmt.Sprint("a reboot of ", count))
		}
		// The witnesses must outlast the processes, or three would not be enough.
		kill(n[:2]...)
		crash("KILL", n[2:])
		_, ok := a.serving(n[2:])
		unaided.expect(ok, "%s: three that only crashed do not serve", a.doing)
		start(n...)
		back("a crash of three while two were off")
		a.unbroken(n, func() { rollingRestart(n, restart) })
		back("a rolling restart")
	})
}

// rollingRestart runs the documented script. Its ssh goes to the machine that the loop has come to.
func rollingRestart(nodes []*node, restart string) {
	script, list := "ssh() { case $node in\n", ""
	pids := func() (all []string) {
		for _, n := range nodes {
			out, _ := outcome(exec.Command("sh", "-c", n.enter()+"pidof tappet"))
			all = append(all, out)
		}
		return all
	}
	for _, n := range nodes {
		script += n.http + ") " + n.enter() + restart + ";;\n"
		list += " " + n.http
	}
	before := pids()
	shell(".", script+"esac; }\nNODES='"+list+"'\n"+documented("nodes.md", "for node in"))
	for i, pid := range pids() {
		unaided.expect(!slices.Contains([]string{"", before[i]}, pid), "the rolling restart left out %s", nodes[i].name)
	}
}
