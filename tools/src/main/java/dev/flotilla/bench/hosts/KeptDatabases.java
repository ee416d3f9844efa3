package dev.flotilla.bench.hosts;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.flotilla.bench.app.Account;
import dev.flotilla.bench.app.App;
import dev.flotilla.bench.app.Apps;
import dev.flotilla.bench.app.Database;
import dev.flotilla.bench.app.Model;
import dev.flotilla.bench.load.Population;
import dev.flotilla.bench.load.Workers;
import dev.flotilla.bench.load.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The accounts and databases of a filled cluster, in a file, for later runs to query. */
record KeptDatabases(LoadShape shape, List<Owner> accounts, List<Entry> databases) {
  private static final ObjectMapper JSON = new ObjectMapper();

  record Owner(String slug, String apiToken, String groupToken) {}

  /** The account and the app are places in their lists. */
  record Entry(int account, int app, String name, String id, String token, int blocks) {}

  static Path file(Path dir, Workload workload) {
    return dir.resolve(workload.prefix + "load.json");
  }

  static void write(Path file, LoadShape shape, Population population) throws IOException {
    List<Account> accounts = population.accounts();
    List<String> lookUps = Apps.ALL.stream().map(App::lookUp).toList();
    List<Owner> owners =
        accounts.stream().map(it -> new Owner(it.slug(), it.apiToken(), it.groupToken())).toList();
    List<Entry> entries =
        population.databases().stream()
            .map(it ->
                new Entry(
                    accounts.indexOf(it.account),
                    lookUps.indexOf(it.app.lookUp()),
                    it.name,
                    it.id,
                    it.token,
                    it.blocks))
            .toList();
    JSON.writeValue(file.toFile(), new KeptDatabases(shape, owners, entries));
  }

  /** Earlier runs have written to them, so a count in an answer has a lower bound alone. */
  static Population read(Path dir, LoadShape shape, Workers workers, Workload workload)
      throws IOException {
    KeptDatabases kept = JSON.readValue(file(dir, workload).toFile(), KeptDatabases.class);
    checkArgument(kept.shape == shape, "%s was filled for the %s load", dir, kept.shape);
    List<Account> accounts =
        kept.accounts.stream()
            .map(it -> new Account(it.slug(), it.apiToken(), it.groupToken()))
            .toList();
    List<Database> databases = kept.databases.stream().map(it -> database(it, accounts)).toList();
    return new Population(workers, workload, accounts, databases);
  }

  private static Database database(Entry entry, List<Account> accounts) {
    Database database =
        new Database(
            accounts.get(entry.account()),
            Apps.ALL.get(entry.app()),
            entry.name(),
            entry.id(),
            entry.token(),
            /* awayAt= */ "",
            Model.shared());
    database.blocks = entry.blocks();
    return database;
  }
}
