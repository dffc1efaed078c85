# Each subdirectory reads one kind of data that earlier releases stored. Programs link only the kinds that they need.
add_subdirectory(log)
