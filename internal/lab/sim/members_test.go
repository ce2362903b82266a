package sim

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Ways to lose a write, or a leader, while a group changes its members.

// A milestone finds one kind of change of members in the appends that it is shown.
type milestone struct {
	is    func(*pb.ConfChangeV2) bool
	index uint64 // 0 until it has been seen
}

func swapOfVoters() *milestone {
	return &milestone{is: func(c *pb.ConfChangeV2) bool {
		return slices.ContainsFunc(c.Changes, func(c *pb.ConfChangeSingle) bool { return c.GetType() == pb.ConfChangeRemoveNode })
	}}
}

func endOfJoint() *milestone {
	return &milestone{is: func(c *pb.ConfChangeV2) bool { return len(c.Changes) == 0 }}
}

// seen reports whether the message or an earlier one had the change.
func (s *milestone) seen(m *consensus.Message) bool {
	for _, e := range m.Entries {
		change := &pb.ConfChangeV2{}
		if s.index == 0 && e.GetType() == pb.EntryConfChangeV2 && proto.Unmarshal(e.Data, change) == nil && s.is(change) {
			s.index = e.GetIndex()
		}
	}
	return s.index != 0
}

func (s *milestone) acknowledged(m *consensus.Message) bool {
	return s.seen(m) && m.Kind == consensus.AppendReply && m.Index >= s.index
}

func (s *milestone) announced(m *consensus.Message) bool { return s.seen(m) && m.Commit >= s.index }

func (c stage) reach(s *milestone) {
	c.await("a change of members", func() bool { return s.index != 0 })
	c.wait(10 * ms)
}

func (c stage) joint(m *machine) bool { return m.replica(0).Replica().Config().Joint() }

// putBackAndVouch is the operator of a group of one or two, for whom the newest directory has turned up after all.
func (c stage) putBackAndVouch(m *machine, newest *inode) {
	m.reboot()
	m.swapDirectory(newest)
	m.process.vouch(m.process.engine.Vouch)
}

// An entry is committed by a bare majority, together with the removal of one of them. Those that remain could miss it.
func TestRollbackJustAfterAVoterWasRemoved(t *testing.T) {
	t.Parallel()
	for name, set := range map[string]settings{"three": three, "five": five} {
		t.Run(name, func(t *testing.T) {
			scenario(t, set, func(c stage) {
				removal, removed := swapOfVoters(), c.machines[c.nodes-1]
				deceiver, unaware := c.n3, []*machine{c.n2, c.n4}
				if c.nodes == 3 {
					deceiver, unaware = c.n1, []*machine{c.n2}
				}
				deceiver.backUp()
				c.hold(removal.acknowledged)
				c.move(c.allBut(removed)...)
				c.reach(removal)
				c.cut([]*machine{c.n1}, unaware)
				c.begin(c.n1, setting("acknowledged"))
				c.wait(10 * ms)
				c.take()()
				c.hold(kind(consensus.Append).to(unaware...))
				c.mendLinks(c.n1)
				c.wait(300 * ms)
				each((*machine).kill, c.n1, removed)
				c.take()
				c.release()
				newest := deceiver.fs.find(dataRoot).copy()
				c.rollBackUnseen(deceiver)
				c.leaderless(append(unaware, deceiver)...)
				if c.nodes == 3 { // two voters are left, who can spare no disk
					c.putBackAndVouch(deceiver, newest)
				}
			})
		})
	}
}

// One disk is rolled back; no other is harmed. The group left n3 and is coming back to it. That n3
// has a new ID must not excuse its old one from a configuration that n4 has gone back to.
func TestRollbackWhileAGroupMovesBack(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		n6 := c.spare()
		c.n4.backUp()
		c.split(c.n2, c.n5)
		c.move(c.n1, c.n2, c.n4, c.n5, n6)
		c.await("n3 to delete its replica", func() bool { return c.n3.replica(0) == nil })
		c.set(c.n1, "acknowledged")
		c.move(c.n1, c.n2, c.n3, c.n4, c.n5)
		c.awaitMessage(kind(consensus.AppendReply, consensus.HeartbeatReply).from(c.n3))
		c.links = network{}.links
		c.split(c.n1, n6)
		c.rollBackUnseen(c.n4)
		c.wait(6 * sec)
		for _, m := range []*machine{c.n2, c.n4, c.n5} {
			c.end(c.begin(m, reading))
		}
	})
}

// The same, with one move and one wiped disk in place of the move back.
func TestRollbackAfterAMoveAndAWipe(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		n6 := c.spare()
		c.n4.backUp()
		c.split(c.n2, c.n5)
		c.move(c.n1, c.n2, c.n3, c.n4, n6)
		c.await("the move", func() bool { return c.status(c.n1).Settled && n6.replica(0) != nil && c.status(n6).Voting })
		c.set(c.n1, "acknowledged")
		c.n3.wipe()
		c.n3.start()
		c.awaitMessage(kind(consensus.AppendReply, consensus.HeartbeatReply).from(c.n3))
		c.links = network{}.links
		c.split(c.n1, n6)
		c.rollBackUnseen(c.n4)
		c.wait(6 * sec)
		for _, m := range []*machine{c.n2, c.n4, c.n5} {
			c.end(c.begin(m, reading))
		}
	})
}

func TestRejoinedReplicaLeadsWhileItsOldIDIsAVoter(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.n2.wipe()
		c.n2.start()
		c.awaitVoting(c.n2)
		c.n1.kill()
		c.hold(preVotes.unless(preVotes.from(c.n2)))
		c.wait(sec)
	})
}

// If the end of a change of members were forgotten, the old ID of n3 would count again.
func TestRestartOfAnIdleGroupKeepsItsNewMembers(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.nodes = 4 }), func(c stage) {
		c.n3.wipe()
		c.heal()
		c.n4.wipe()
		each((*machine).kill, c.machines...)
		each((*machine).start, c.machines...)
		c.elected(c.n1, c.n2, c.n3)
	})
}

// The same, when the entry that follows the change was only on the leader's disk, and that is the one lost.
func TestRestartJustAfterAChangeKeepsItsNewMembers(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.nodes = 4 }), func(c stage) {
		end := endOfJoint()
		c.hold(func(m *consensus.Message) bool { return end.announced(m) && len(m.Entries) > 0 })
		c.n3.wipe()
		c.n3.start()
		c.reach(end)
		c.await("followers to see the change end", func() bool { return !slices.ContainsFunc(c.allBut(c.n1), c.joint) })
		c.wait(100 * ms)
		c.n1.wipe()
		each((*machine).kill, c.machines...)
		c.take()
		c.release()
		c.wait(100 * ms) // so that no last heartbeat reminds them
		each((*machine).start, c.machines...)
		c.elected(c.n2, c.n3, c.n4)
	})
}

// The map has no more use for n2, but its successor never comes. It is a voter all the same, and must keep its data.
func TestNodeKeepsAGroupWhileItIsAVoter(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		n4 := c.spare()
		n4.kill()
		c.hold(kind(consensus.AppendReply, consensus.Heartbeat).unless(kind(consensus.AppendReply).from(c.n3)).unless(kind(consensus.Heartbeat).to(c.n3)))
		c.n2.reboot()
		c.n2.start()
		c.move(c.n1, c.n3, n4)
		c.wait(3 * sec)
		c.release()
		c.n3.reboot()
		c.wait(2 * sec)
		c.n3.start()
		c.set(c.elected(c.n1, c.n3), "with no operator")
	})
}

// Until they hear that the change has ended, n3 and n4 need two of the old three.
func TestNodeKeepsAGroupUntilTheFollowersKnowThatItHasLeft(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		n4 := c.spare()
		end := endOfJoint()
		c.hold(func(m *consensus.Message) bool {
			return end.announced(m) || m.Kind == consensus.Report && m.To.Node() != c.n2.id && end.index != 0
		})
		c.move(c.n1, c.n3, n4)
		c.reach(end)
		c.wait(2 * sec)
		c.n1.wipe()
		c.take()
		c.release()
		c.wait(100 * ms)
		c.n1.start()
		c.set(c.elected(c.n2, c.n3, n4, c.n1), "one disk is not too many to lose")
		c.expect(c.within(10*sec, ms, func() bool { return c.n2.replica(0) == nil }), "n2 keeps a group that has left it")
	})
}

// The leader's last frame reaches only the node that is leaving. That node has the longest log and knows
// that it is out, so it does not stand. The rest still need its vote, and it refuses their shorter logs.
func TestDepartingNodeHasTheLongestLog(t *testing.T) {
	t.Parallel()
	for name, set := range map[string]settings{"three": three, "five": five} {
		t.Run(name, func(t *testing.T) {
			scenario(t, set, func(c stage) {
				old := c.allBut()
				leaving, dying, end := old[len(old)-1], old[:len(old)/2], endOfJoint()
				c.spare()
				c.hold(end.acknowledged)
				c.move(c.allBut(leaving)...)
				c.reach(end)
				c.cut([]*machine{c.n1}, c.allBut(leaving))
				acks := c.take()
				c.release()
				// One turn of the leader has both the acknowledgements and a client's write.
				c.n1.pause()
				c.begin(c.n1, setting("x"))
				c.wait(5 * ms)
				c.n1.resume()
				acks()
				c.wait(10 * ms)
				each((*machine).kill, dying...)
				c.reconnect()
				c.elected(c.allBut(dying...)...)
			})
		})
	}
}

// The newcomer has the longest log but has not heard that it is a voter, when the power fails
// everywhere. The others need its vote, it refuses their shorter logs, and it does not stand.
// Of five, they need it only while another is down.
func TestLongestLogIsOnAVoterThatThinksItIsALearner(t *testing.T) {
	t.Parallel()
	for name, set := range map[string]settings{"three": three, "five": five, "four of five": five} {
		t.Run(name, func(t *testing.T) {
			scenario(t, set, func(c stage) {
				old := c.allBut()
				newcomer, swap := c.spare(), swapOfVoters()
				// If n1 kept the change and not its commit, the old voters alone would elect it.
				c.onNext(swap.seen, func(*consensus.Message) { c.n1.diskHangs = true })
				c.hold(swap.acknowledged)
				c.move(c.allBut(old[len(old)-1])...)
				c.reach(swap)
				acks := c.take()
				c.hold(kind(consensus.Append).to(c.allBut(c.n1, newcomer)...))
				c.begin(c.n1, setting("on the newcomer alone"))
				c.wait(10 * ms)
				c.cut([]*machine{c.n1}, []*machine{newcomer})
				acks()
				for _, m := range old {
					c.await("the old voters to apply it", func() bool { return c.joint(m) })
				}
				c.wait(10 * ms)
				c.expect(!c.joint(newcomer), "the newcomer knows that it is a voter")
				each((*machine).reboot, c.machines...)
				c.n1.diskHangs = false
				c.take()
				c.reconnect()
				c.wait(100 * ms)
				each((*machine).start, c.machines...)
				if name == "four of five" {
					c.n4.kill()
				}
				c.elected(c.machines...)
			})
		})
	}
}

// A node whose disk hangs answers heartbeats, but never catches up.
func TestSickNodeDoesNotKeepOthersOut(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*machine){"rebooted": (*machine).reboot, "wiped": (*machine).wipe} {
		t.Run(name, func(t *testing.T) {
			scenario(t, five, func(c stage) {
				harm(c.n5)
				c.n5.start()
				c.n5.diskHangs = true
				c.wait(sec)
				harm(c.n4)
				c.n4.start()
				c.awaitVoting(c.n4)
			})
		})
	}
}

// B1623. The group has set out for three machines that are down.
func TestAWipedVoterIsRebuiltWhileItsMoveWaits(t *testing.T) {
	t.Parallel()
	scenario(t, three, func(c stage) {
		c.set(c.n1, "before")
		away := []*machine{c.spare(), c.spare(), c.spare()}
		each((*machine).kill, away...)
		c.move(away...)
		c.wait(sec)
		c.n3.wipe()
		c.n3.start()
		c.expect(c.within(10*sec, ms, func() bool { return c.n3.replica(0) != nil && c.status(c.n3).Voting }), "the group stays a replica short")
		c.wait(sec)
		c.n1.kill()
		c.set(c.elected(c.n2, c.n3), "after")
	})
}

// n1 starts with a long tail that is then overwritten.
func TestLeaderWhoseLogWasCutStillChangesMembers(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(c stage){
		"a wiped node rejoins": func(c stage) { c.n3.wipe(); c.n3.start() },
		"a move ends":          func(c stage) { c.move(c.n1, c.n2, c.spare()) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, three, func(c stage) {
				c.split(c.n1)
				for range 30 {
					c.begin(c.n1, counting)
					c.wait(5 * ms)
				}
				c.n1.kill()
				c.n1.start()
				c.elected(c.n2, c.n3)
				c.reconnect()
				c.wait(5 * sec)
				c.elected(c.n1)
				then(c)
			})
		})
	}
}

// The group shrinks from two to one, and grows again. n1 goes back to when it had two members.
func TestRollbackAcrossAGroupOfOne(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.nodes = 2 }), func(c stage) {
		n3, n4, end := c.spare(), c.spare(), endOfJoint()
		c.n1.backUp()
		c.hold(func(m *consensus.Message) bool { return end.announced(m) })
		c.move(c.n1)
		c.reach(end)
		c.n2.kill()
		c.take()
		c.release()
		c.move(c.n1, n3, n4)
		c.await("the move", func() bool { return c.status(c.n1).Settled })
		c.set(c.n1, "acknowledged")
		c.split(c.n1, c.n2)
		c.rollBackUnseen(c.n1)
		c.n2.start()
		c.wait(6 * sec)
		c.end(c.begin(c.n1, reading))
	})
}

// n1 goes back to when it held the end of the change uncommitted. n2 then tells it that it is the only voter.
func TestSuspectThatLearnsThatItIsAloneStaysOne(t *testing.T) {
	t.Parallel()
	scenario(t, with(five, func(s *settings) { s.nodes = 2 }), func(c stage) {
		end := endOfJoint()
		c.hold(end.acknowledged)
		c.move(c.n1)
		c.reach(end)
		c.n1.backUp()
		c.hold(kind(consensus.Report))
		// One turn has both the acknowledgement and a write, whose append tells n2 of the commit.
		c.n1.pause()
		c.begin(c.n1, setting("on both"))
		c.wait(5 * ms)
		c.n1.resume()
		c.take()()
		c.await("n2 to hear of the commit", func() bool { return !c.joint(c.n2) })
		c.set(c.n1, "on n1 alone")
		c.n1.kill()
		newest := c.n1.fs.find(dataRoot).copy()
		c.take()
		c.release()
		for range 2 {
			c.n1.kill()
			if len(c.n1.backups) > 0 {
				c.rollBackUnseen(c.n1)
			}
			c.n1.start()
			c.leaderless(c.n1)
			c.expect(!c.joint(c.n1), "the script is stuck: n1 has not heard of the commit")
		}
		c.asksToBeVouchedFor(c.n1)
		c.putBackAndVouch(c.n1, newest)
	})
}

// Each of the two could be an old disk, of a group that has long had more voters.
func TestPowerFailsWhileALoneFounderGrows(t *testing.T) {
	t.Parallel()
	scenario(t, one, func(c stage) {
		n2, end := c.spare(), endOfJoint()
		c.hold(end.acknowledged)
		c.move(c.n1, n2)
		c.reach(end)
		each((*machine).reboot, c.machines...)
		c.take()
		c.release()
		each((*machine).start, c.machines...)
		c.leaderless(c.machines...)
		each(c.asksToBeVouchedFor, c.machines...)
		c.vouch()
		c.set(c.elected(c.machines...), "on the operator's word")
	})
}

// n5's new ID is a learner, and its acknowledgement must not stand for the old one's.
func TestLearnerDoesNotAnswerForItsNodesVoter(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		c.n3.backUp()
		c.n5.kill()
		voter := c.n5.fs.find(dataRoot).copy()
		c.hold(kind(consensus.Install))
		c.n5.wipe()
		c.n5.start()
		c.awaitMessage(kind(consensus.Install))
		install := c.take()
		c.hold(kind(consensus.AppendReply, consensus.HeartbeatReply).from(c.n5))
		install()
		c.wait(150 * ms)
		c.n1.pause()
		learner := c.n5.swapDirectory(voter)
		c.take()
		c.release()

		c.split(c.n1, c.n2)
		c.hold(rivalsOf(c.n4))
		c.set(c.elected(c.n4), "acknowledged") // by n3, n4 and n5's old ID
		c.n4.pause()
		c.links = network{}.links
		c.split(c.n4)
		c.wait(10 * ms)
		c.hold(preVotes)
		c.rollBackUnseen(c.n3)
		c.n5.swapDirectory(learner)
		c.n1.resume()
		c.end(c.begin(c.n1, setting("in the old term")))
		c.n5.swapDirectory(voter)
	})
}

// The operator picks a machine to replace, and only then sees that it has been removed (B127).
func TestAMachineThatHasGoneLosesNoDisk(t *testing.T) {
	t.Parallel()
	scenario(t, five, func(c stage) {
		var last *machine
		for c.nodesWanted < machinesMax-2 { // so that the operator asks for no other first
			last = c.spare()
			c.nodesWanted++
		}
		last.kill()
		last.plan = nil
		next := c.plan.Next()
		next.Node(last.id).State = placement.Removed
		c.publish(next)
		c.replaceNode(last)
		c.expect(last.gone, "the script is stuck: %v is still there", last)
		c.expect(c.unsound() == 0, "the cluster would have to wait for the disk of a machine that has gone")
	})
}
