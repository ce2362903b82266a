# Running on Kubernetes

## The problem

There was no manifest, and the obvious one is harmful. With the witness in an `emptyDir`, every new pod counts as a reboot. With one zone down, the clean restart of one more pod then stopped every group until a person vouched.

## The choices

| Question | Chosen | Why not the other |
|---|---|---|
| Where the witness is | The host's `/dev/shm`, in which the node makes a folder of its own | A `hostPath` that Kubernetes creates belongs to root, and would need a privileged container to hand it over. |
| How a pod learns its zone | A StatefulSet for each zone | Kubernetes 1.34 does not by default tell a pod its machine's labels. |
| How pods are replaced | `OnDelete` | Three sets would roll at the same time, and stop three nodes at once. |
| What keeps `init` from founding twice | `--id-file`, on a volume of its own | Without it, a job that ran again after all disks were lost would found an empty cluster. |

## How far it was tried

There was no container runtime. We ran the real API server, scheduler and controller manager of Kubernetes 1.34.3, with six machines that existed only as objects.
A script stood in for the kubelet. It ran each pod's arguments, variables and mounts as user 65532 in a `chroot`, with a new address at each start and a memory file system for each machine.
A hosts file stood in for the name server. The Service of the plain address, the image, real volumes and the limits on resources were not tried. This was one run, and is not part of CI.

| Step, under a checked load of 500 requests a second | Result |
|---|---|
| `kubectl apply --validate=strict` | Accepted. The job failed once on a name that did not exist yet, and then founded the cluster. |
| The job was deleted and applied again | It printed the same URL, and changed nothing. |
| Each pod was evicted in turn | The budget refused a second eviction each time. A pod was ready again after 7 to 10 s, of which 5 s are probably Go's cache of the hosts file. |
| One zone was killed | The budget refused every eviction. |
| A third pod was then deleted | Most groups had no majority until it was back, 10.5 s later, and nobody had to vouch. 655 requests failed. |
| The zone came back with empty witnesses | All six were ready after 9 s. |

The history of 90,758 operations was valid.
