# Why did eight connections that load short rows run out of memory?

sysbench sends INSERTs of 512 KiB, with values of two or three characters. libpg_query builds a node for each, copies the tree into protobuf's, and we build
ours from that. Together they took about a hundred times the text, and eight at once were more than the default budget for statements.

A larger budget would only move the limit. Making statements queue for memory would serialise a load. So `ValueRows` gives the grammar the statement with only
its first row, and reads the others itself. It takes plain constants, and expressions that are spelled like the one above them in the first row. At
anything else it gives up and the grammar reads all, so there is no second grammar to keep in step. The planner stores constants as values, not as programs.

`test/differential/test_long_inserts.py` compares generated lists, with odd values planted in them, against PostgreSQL.
