package dev.flotilla.check.judge;

import static dev.flotilla.check.history.Micros.NEVER;

import dev.flotilla.check.history.Operation.Edit;
import dev.flotilla.check.history.Operation.Roster;
import dev.flotilla.check.history.Operation.View;
import dev.flotilla.check.history.RecordedCall;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The lists of an account's groups and API tokens show every acknowledged change, and no change
 * that is refused or later lost. So a change that a list has shown binds as an answer does.
 */
final class RosterRules {
  /** Bounds on when an item came and went. */
  private static final class Item {
    final String name;
    long earliestBirth = NEVER;
    long latestBirth = NEVER;
    long earliestDeath = NEVER;
    long latestDeath = NEVER;

    Item(String name) {
      this.name = name;
    }

    void edited(Edit edit) {
      RecordedCall exchange = edit.exchange();
      long earliest = exchange.ok() || exchange.unknown() ? exchange.start() : NEVER;
      long latest = exchange.ok() ? exchange.end() : NEVER;
      if (edit.adds()) {
        earliestBirth = earliest;
        latestBirth = latest;
      } else {
        earliestDeath = Math.min(earliestDeath, earliest);
        latestDeath = Math.min(latestDeath, latest);
      }
    }

    void missed(RecordedCall exchange, JudgeVerdict verdict) {
      if (latestBirth < exchange.start()) {
        verdict.expect(earliestDeath <= exchange.end(), "%s is missing at %s", name, exchange);
        latestDeath = Math.min(latestDeath, exchange.end());
      }
    }

    void shown(RecordedCall exchange, JudgeVerdict verdict) {
      verdict.expect(earliestBirth <= exchange.end(), "nothing has added %s at %s", name, exchange);
      verdict.expect(exchange.start() <= latestDeath, "%s is back at %s", name, exchange);
    }
  }

  private RosterRules() {}

  static void rosters(Evidence evidence, JudgeVerdict verdict) {
    for (Roster roster : Roster.values()) {
      judge(
          evidence.all(Edit.class).stream().filter(edit -> edit.roster() == roster).toList(),
          evidence.all(View.class).stream()
              .filter(view -> view.roster() == roster && view.exchange().ok())
              .toList(),
          verdict);
    }
  }

  private static void judge(List<Edit> edits, List<View> views, JudgeVerdict verdict) {
    Map<String, Item> items = new HashMap<>();
    edits.forEach(edit -> items.computeIfAbsent(edit.item(), Item::new).edited(edit));
    for (View view : views) {
      for (String name : view.items()) {
        Item item = items.computeIfAbsent(name, Item::new);
        item.latestBirth = Math.min(item.latestBirth, view.exchange().end());
      }
    }
    for (Edit edit : edits) {
      if (edit.exchange().notFound()) {
        items.computeIfAbsent(edit.item(), Item::new).missed(edit.exchange(), verdict);
      }
    }
    Deque<Item> unborn =
        new ArrayDeque<>(
            items.values().stream()
                .sorted(Comparator.comparingLong(item -> item.latestBirth))
                .toList());
    List<Item> living = new ArrayList<>();
    for (View view : views) {
      RecordedCall exchange = view.exchange();
      while (!unborn.isEmpty() && unborn.getFirst().latestBirth < exchange.start()) {
        living.add(unborn.removeFirst());
      }
      living.removeIf(item -> item.latestDeath < exchange.start());
      living.stream()
          .filter(item -> !view.items().contains(item.name))
          .forEach(item -> item.missed(exchange, verdict));
      view.items().forEach(name -> items.computeIfAbsent(name, Item::new).shown(exchange, verdict));
    }
  }
}
