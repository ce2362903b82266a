# B123: nodes that had swapped addresses did not find each other

**How it showed.** Found by two independent AI models that tested the operator's tools. Two of three nodes were started on each other's addresses, while the third, their only seed, stayed down. They served nothing until it was back.

**Cause.** A node looked for each other one only at that one's own address, and refused whoever else was there. Only a seed might be any member.

**Fix.** Now and then it also tries, as a seed, an address that the map records and at which no node is known to be up.

**Test.** `gossip.TestNodesFindEachOtherAtEachOthersAddresses`. In the second model's script, the two now serve.

**Cost.** Half of the searches that asked for a node by its number now ask for any member. Calls to a node's neighbours are as before.

**Review.** An independent AI model shuffled addresses eight times with three of five nodes up, and put twins, removed nodes and another cluster at reused addresses. Only the right nodes ended.
