package dev.flotilla.control;

import dev.flotilla.catalog.FleetMap;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.NodeRecord;

/** Decides the changes to the fleet's nodes. */
final class Nodes {
  private final Term term;
  private final Sequencer sequencer;
  private final FleetMap map;

  Nodes(Term term, Sequencer sequencer) {
    this.term = term;
    this.sequencer = sequencer;
    this.map = term.log.map().fleet();
  }

  /** A new fleet's nodes are those of the first sequencer's file. */
  void start() {
    if (map.voters() == null) {
      for (NodeRecord founder : term.context.topology().records()) {
        if (map.node(founder.getName()) == null) {
          append(founder.toBuilder());
        }
      }
    }
  }

  private Entry append(NodeRecord.Builder node) {
    node.setSequence(sequencer.nextSequence());
    return sequencer.append(Sequencer.replacing(map.node(node.getName())).setNode(node));
  }
}
