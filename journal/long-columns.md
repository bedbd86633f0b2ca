# What does a long column cost those who do not use it?

**Nothing. It is stored by itself, and compressed.**
