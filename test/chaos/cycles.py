"""A graph is a dictionary from each node to its edges, as (next node, label)."""
import collections


def find_cycle(graph):
    """A short cycle, as (node, label of the edge that leaves it), or None."""
    on_path, finished = set(), set()
    for root in list(graph):
        path = [] if root in finished else [(root, iter(graph[root]))]
        while path:
            node, edges = path[-1]
            on_path.add(node)
            follower = next((follower for follower, _ in edges if follower not in finished), None)
            if follower is None:
                on_path.remove(node)
                finished.add(node)
                path.pop()
            elif follower in on_path:
                return _shortest_cycle_through(graph, follower)
            else:
                path.append((follower, iter(graph.get(follower, ()))))
    return None


def _shortest_cycle_through(graph, start):
    reached_from, queue = {}, collections.deque([start])
    while start not in reached_from:
        node = queue.popleft()
        for follower, label in graph.get(node, ()):
            if follower not in reached_from:
                reached_from[follower] = node, label
                queue.append(follower)
    cycle = [reached_from[start]]
    while cycle[-1][0] != start:
        cycle.append(reached_from[cycle[-1][0]])
    return cycle[::-1]
