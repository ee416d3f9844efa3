package dev.flotilla.transfer;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.google.common.collect.ImmutableMap;
import dev.flotilla.sqlite.vector.Distances;
import dev.flotilla.sqlite.vector.Metric;
import dev.flotilla.sqlite.vector.Shape;
import dev.flotilla.sqlite.vector.VectorBlob;
import dev.flotilla.sqlite.vector.VectorType;
import dev.flotilla.transfer.NeighbourGraph.Edge;
import java.nio.ByteBuffer;
import java.util.List;

/** The graph of one vector index, in version 3 of the format that libSQL stores it in. */
final class LibsqlGraph {
  private static final int FORMAT_VERSION = 3;
  private static final int DISKANN = 1;
  private static final int NODE_HEADER_BYTES = 16;
  private static final int EDGE_RECORD_BYTES = 16;

  // The tags of an index's settings.
  private static final int FORMAT = 1;
  private static final int ALGORITHM = 2;
  private static final int TYPE = 3;
  private static final int DIMENSIONS = 4;
  private static final int METRIC = 5;
  private static final int NODE_BYTES = 6;
  private static final int EDGE_TYPE = 11;

  /** A vector, and the rowid under which the graph's table has its node. */
  record Node(long rowid, VectorBlob vector) {}

  private final Shape shape;
  private final Metric metric;
  private final List<Node> nodes;
  private final NeighbourGraph graph;

  /** Each edge holds a copy of its target's vector, which is compressed to this shape. */
  private final Shape edgeShape;

  private final List<byte[]> compressed;

  /** The nodes must be in a random order. */
  LibsqlGraph(Shape shape, Metric metric, List<Node> nodes) {
    this.shape = shape;
    this.metric = metric;
    this.nodes = nodes;
    this.edgeShape =
        shape.type() == VectorType.FLOAT1BIT
            ? shape
            : new Shape(VectorType.FLOAT8, shape.dimensions());
    this.compressed = nodes.stream().map(node -> node.vector.convertTo(edgeShape.type())).toList();
    Distances distances = new Distances();
    this.graph =
        new NeighbourGraph(
            nodes.size(),
            (from, to) -> distances.between(nodes.get(from).vector, nodes.get(to).vector, metric));
  }

  /** Each setting is a tag's byte and a value of 64 bits. libSQL has defaults for the others. */
  byte[] settings() {
    ImmutableMap<Integer, Integer> settings =
        ImmutableMap.<Integer, Integer>builder()
            .put(FORMAT, FORMAT_VERSION)
            .put(ALGORITHM, DISKANN)
            .put(TYPE, (int) shape.type().code())
            .put(DIMENSIONS, shape.dimensions())
            .put(METRIC, metric == Metric.COSINE ? 1 : 2)
            .put(NODE_BYTES, nodeBytes())
            .put(EDGE_TYPE, (int) edgeShape.type().code())
            .buildOrThrow();
    ByteBuffer out = ByteBuffer.allocate(settings.size() * (1 + Long.BYTES)).order(LITTLE_ENDIAN);
    settings.forEach((tag, value) -> out.put(tag.byteValue()).putLong(value));
    return out.array();
  }

  /**
   * A node is its rowid, its number of edges and its vector. Then comes room for each edge's
   * vector, and then for each edge's record: four unused bytes, its length and its target's rowid.
   */
  byte[] encode(int number) {
    Node node = nodes.get(number);
    List<Edge> edges = graph.edgesOf(number);
    ByteBuffer out = ByteBuffer.allocate(nodeBytes()).order(LITTLE_ENDIAN);
    out.putLong(node.rowid).putLong(edges.size());
    out.put(node.vector.convertTo(shape.type()), 0, shape.dataBytes());
    for (Edge edge : edges) {
      out.put(compressed.get(edge.target()), 0, edgeShape.dataBytes());
    }
    out.position(out.limit() - NeighbourGraph.MAX_EDGES * EDGE_RECORD_BYTES);
    for (Edge edge : edges) {
      out.putInt(0).putFloat(edge.length()).putLong(nodes.get(edge.target()).rowid);
    }
    return out.array();
  }

  private int nodeBytes() {
    return NODE_HEADER_BYTES
        + shape.dataBytes()
        + NeighbourGraph.MAX_EDGES * (edgeShape.dataBytes() + EDGE_RECORD_BYTES);
  }
}
