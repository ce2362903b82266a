# B1367: feeds that are declared at the same moment can all find room

**Open.** A model that read the project's records for admitted faults listed it.

**How it shows.** A node with a limit of 16 MiB takes two feeds of 10 MB in one transaction. It is then full, and refuses writes that add data until one feed is deleted or lowered. Nothing is lost.

**Cause.** `FEED` asks whether its nodes have room by their sizes as last measured, which lack the feeds that are not yet applied.

**Why it is left.** A leader could count its own undecided feeds. But an application usually declares its feeds in many groups at once, and their leaders decide apart on the room of the same nodes.
They would have to reserve it at each node first, which is a new protocol. No code was tried.

**Test.** `feeds.TestFeedsThatAreDeclaredTogetherDoNotFillANode` is marked.
