import heapq


def job(records, keep):
    heap = []
    for o in records:
        score = float(o.price) * o.quantity
        if o.guest:
            score *= 2
        if o.category in {"electronics", "jewellery"}:
            score *= 1.5
        if len(heap) < keep:
            heapq.heappush(heap, (score, o.order_id))
        elif (score, o.order_id) > heap[0]:
            heapq.heapreplace(heap, (score, o.order_id))
    return [(order, round(score, 2)) for score, order in sorted(heap, reverse=True)]
