package dev.flotilla.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** Files that a node keeps beside its store for the operator, who may delete them at any time. */
public interface Shelf {
  /** The folder's name in the data folder. */
  String FOLDER = "set-aside";

  /** The files that are whole. Unlike the other methods, it may be called on the loop. */
  List<String> names();

  /** Begins a draft, which a restart deletes. */
  OutputStream draft(String name) throws IOException;

  /** Makes a closed draft durable, under its name. */
  void publish(String name) throws IOException;

  /** Deletes a file or a draft. */
  void delete(String name) throws IOException;
}
